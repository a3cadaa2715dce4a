// Uses the console in Chromium. CHROMIUM names the browser, and SCREENSHOT_DIRECTORY receives a picture of each step.
import assert from 'node:assert/strict';
import { type ChildProcess, execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { after, before, describe, test } from 'node:test';
import { setTimeout } from 'node:timers/promises';
import { type Browser, chromium, type Locator, type Page } from 'playwright-core';
import { DevCluster } from '../cluster/dev-cluster.ts';

const VAULT_ID = 'private-vault-name';
const POLL_INTERVAL_MS = 250;

describe('the console in a browser', { timeout: 300_000 }, () => {
  let cluster: DevCluster;
  let relay: ChildProcess | undefined;
  let browser: Browser | undefined;
  let page: Page;
  let link: string;
  let publicKey: string;
  let culprit: string;
  const browserErrors: string[] = [];

  const getSection = (name: string): Locator => page.getByRole('region', { name });

  async function saveScreenshot(name: string): Promise<void> {
    const directory = process.env.SCREENSHOT_DIRECTORY;
    if (directory !== undefined) await page.screenshot({ path: join(directory, `${name}.png`), fullPage: true });
  }

  async function reloadUntilCount(locator: Locator, expectedCount: number): Promise<void> {
    for (await page.goto(link); (await locator.count()) !== expectedCount; await page.reload()) await setTimeout(POLL_INTERVAL_MS);
  }

  before(async () => {
    cluster = await DevCluster.startClusterWithVerdict();
    publicKey = (await cluster.runClientCommand<{ public_key: string }>('key', 'create', VAULT_ID)).public_key;
    culprit = (await cluster.runClientCommand<{ operator: string }>('verdict', 'list')).operator;
    const child = spawn(cluster.program, ['console', '--profile', join(cluster.clusterDirectory, 'client.toml')]);
    relay = child;
    [link] = (await once(createInterface({ input: child.stdout }), 'line')) as [string];
    const executablePath = process.env.CHROMIUM ?? execFileSync('sh', ['-c', 'command -v chromium'], { encoding: 'utf8' }).trim();
    browser = await chromium.launch({ executablePath, args: ['--disable-background-networking', '--disable-component-update', '--disable-sync'] });
    page = await browser.newPage({ viewport: { width: 1200, height: 600 } });
    page.on('console', (message) => browserErrors.push(message.text()));
  });

  after(async () => {
    await browser?.close();
    relay?.kill();
    await cluster?.stopCluster();
  });

  test('a healthy cluster has bars in both plots of each period, and shows no vault ID', async () => {
    await reloadUntilCount(getSection('Pool').getByTitle(/: online/), 31);
    assert.equal(await page.getByRole('status').innerText(), 'Ready');
    for (const period of ['24h', '5m']) {
      await page.getByRole('link', { name: period, exact: true }).click();
      await page.waitForURL(`${link}?window=${period}`);
      assert.equal(await page.locator('[aria-current]').innerText(), period);
      for (const name of [/per hour/, /latency/]) {
        const bar = await page.getByRole('img', { name }).locator('rect[class]').last().boundingBox();
        assert.ok(bar !== null && bar.width > 2 && bar.height > 0, `${period} ${name}: the last bar is ${JSON.stringify(bar)}`);
      }
    }
    assert.ok(!(await page.content()).includes(VAULT_ID));
    await saveScreenshot('healthy');
  });

  test('a verdict is explained, and its downloaded evidence passes keyforge-verify', async () => {
    await getSection('Verdicts').getByRole('link', { name: culprit }).click();
    assert.match(await page.getByRole('region', { name: 'Verdict', exact: true }).innerText(), /signed a share for member \d+/);
    assert.match(await getSection('Session').innerText(), new RegExp(`1 ejected\\s+${culprit}`));
    await saveScreenshot('verdict');
    const [download] = await Promise.all([page.waitForEvent('download'), page.getByRole('link', { name: 'Download' }).click()]);
    assert.ok((await page.locator('pre').innerText()).includes(download.suggestedFilename()));
    const args = ['evidence', await download.path(), '--genesis', join(cluster.clusterDirectory, 'genesis.json')];
    assert.match(execFileSync(`${cluster.program}-verify`, args, { encoding: 'utf8' }), new RegExp(`${culprit}.*invalid-share`));
  });

  test('a failed domain comes first, and lowers the margin of its keys', async () => {
    const operators = (await cluster.listNodes()).filter((node) => node.role === 'operator' && node.name !== culprit);
    const domain = operators.at(-1)?.failure_domain ?? '';
    const failed = operators.filter((node) => node.failure_domain === domain);
    for (const node of failed) process.kill(node.pid, 'SIGKILL');
    const cells = new RegExp(`^${publicKey} \\d+ 31 ${31 - failed.length} ${10 - failed.length}$`);
    await reloadUntilCount(getSection('Margins').getByRole('row', { name: cells }), 1);
    await reloadUntilCount(getSection('Pool').getByTitle(/: offline/), failed.length);
    assert.ok((await getSection('Pool').getByRole('row').nth(1).innerText()).startsWith(domain));
    assert.ok((await getSection('Problems').innerText()).includes(`${failed.length} of ${failed.length} in ${domain}`));
    await saveScreenshot('failed-domain');
  });

  test('a phone needs no horizontal scrolling of the page', async () => {
    await page.setViewportSize({ width: 380, height: 700 });
    await page.emulateMedia({ colorScheme: 'dark' });
    await saveScreenshot('phone');
    assert.equal(await page.evaluate('document.documentElement.scrollWidth'), 380);
    await page.setViewportSize({ width: 1200, height: 600 });
  });

  test('without a quorum the page still loads and says so', async () => {
    for (const node of (await cluster.listNodes()).filter(({ role }) => role === 'referee').slice(0, 3)) process.kill(node.pid, 'SIGKILL');
    await reloadUntilCount(page.getByText('Cannot issue keys'), 1);
    assert.match(await getSection('Problems').innerText(), /no quorum.*referee-1, referee-2, referee-3/s);
    await saveScreenshot('no-quorum');
    assert.deepEqual(browserErrors, []);
  });

  test('a link with another token is refused', async () => {
    assert.equal((await page.goto(`${link.slice(0, -2)}/`))?.status(), 404);
  });
});
