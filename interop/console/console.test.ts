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

  const getSection = (name: string): Locator => page.getByRole('region', { name, exact: true });
  const getHealth = (text: string | RegExp): Locator => page.getByRole('status').filter({ hasText: text });

  /** Has the open page update itself, as it does when its tab becomes visible, until locator matches. */
  async function refreshUntilVisible(locator: Locator): Promise<void> {
    while (!(await locator.isVisible())) {
      await page.evaluate('document.dispatchEvent(new Event("visibilitychange"))');
      await setTimeout(POLL_INTERVAL_MS);
    }
  }

  async function searchByKeyboard(text: string, expectedUrl: RegExp): Promise<void> {
    await page.goto(link);
    for (let count = 0; count < 4; count++) await page.keyboard.press('Tab');
    await page.keyboard.insertText(text);
    await page.keyboard.press('Enter');
    await page.waitForURL(expectedUrl);
  }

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
    page.on('pageerror', (error) => browserErrors.push(error.message));
    page.on('console', (message) => browserErrors.push(message.text()));
  });

  after(async () => {
    await browser?.close();
    relay?.kill();
    await cluster?.stopCluster();
  });

  test('a healthy cluster has bars in both plots of each period, and shows no vault ID', async () => {
    await reloadUntilCount(getSection('Pool').getByTitle(/: online/), 31);
    await refreshUntilVisible(getHealth('Ready'));
    for (const period of ['24h', '5m']) {
      await page.getByRole('link', { name: period, exact: true }).click();
      await page.waitForURL(`${link}?window=${period}#activity`);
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
    assert.match(await getSection('Verdict').innerText(), new RegExp(`${culprit} signed a share for operator-\\d+ that`));
    assert.match(await getSection('Session').innerText(), new RegExp(`1 ejected\\s+${culprit}`));
    await saveScreenshot('verdict');
    const [download] = await Promise.all([page.waitForEvent('download'), page.getByRole('link', { name: 'Download' }).click()]);
    assert.ok((await page.locator('pre').innerText()).includes(download.suggestedFilename()));
    const args = ['evidence', await download.path(), '--genesis', join(cluster.clusterDirectory, 'genesis.json')];
    assert.match(execFileSync(`${cluster.program}-verify`, args, { encoding: 'utf8' }), new RegExp(`${culprit}.*invalid-share`));
  });

  test('search by keyboard finds a key and an operator, and shows other input as text', async () => {
    await searchByKeyboard(` 0x${publicKey.toUpperCase()} `, /\/key\?index=/);
    assert.equal(await getSection('Holders').getByRole('link').count(), 31);
    await saveScreenshot('key');
    await searchByKeyboard(culprit, /\/operator\?name=/);
    assert.match(await getSection('Operator').innerText(), /ejected since \d{4}-/);
    await searchByKeyboard('<b>x</b>', /\/search\?/);
    assert.equal(await page.locator('h1').innerText(), 'Search for "<b>x</b>"');
  });

  test('a refresh names the operators of a failed domain, and keeps focus, selection, input and scroll offset', async () => {
    await page.goto(link);
    await page.getByRole('searchbox').fill('unfinished');
    const focused = getSection('Verdicts').getByRole('link', { name: culprit });
    await focused.focus();
    await focused.selectText();
    const initialBox = await focused.boundingBox();

    const operators = (await cluster.listNodes()).filter((node) => node.role === 'operator' && node.name !== culprit);
    const domain = operators.at(-1)?.failure_domain ?? '';
    const failed = operators.filter((node) => node.failure_domain === domain);
    for (const node of failed) process.kill(node.pid, 'SIGKILL');
    const cells = new RegExp(`^${publicKey} \\d+ 31 ${31 - failed.length} ${10 - failed.length}$`);
    await refreshUntilVisible(getSection('Margins').getByRole('row', { name: cells }));
    assert.deepEqual((await getSection('Outages').getByRole('link').allInnerTexts()).sort(), failed.map(({ name }) => name).sort());
    assert.match(await getSection('Outages').innerText(), /offline\s+\d{4}-.* UTC/);
    assert.ok((await getSection('Pool').getByRole('row').nth(1).innerText()).startsWith(domain));
    assert.ok((await getSection('Problems').innerText()).includes(`${failed.length} of ${failed.length} in ${domain}`));
    assert.match(await getSection('Problems').innerText(), /referee-\d since \d{4}-/);
    assert.match(await page.getByRole('status').innerText(), /problem/);

    assert.deepEqual(await page.evaluate('[document.activeElement.textContent, getSelection().toString()]'), [culprit, culprit]);
    assert.equal(await page.getByRole('searchbox').inputValue(), 'unfinished');
    const shift = ((await focused.boundingBox())?.y ?? NaN) - (initialBox?.y ?? NaN);
    assert.ok(Math.abs(shift) < 3, `the focused link moved by ${shift} pixels`);
    await saveScreenshot('failed-domain');
  });

  test('the header of every page counts the keys that cannot sign, and a list has them all', async () => {
    await page.goto(`${link}operators`);
    const online = await page.getByRole('row', { name: /online/ }).getByRole('link').allInnerTexts();
    for (const node of await cluster.listNodes()) if (online.slice(20).includes(node.name)) process.kill(node.pid, 'SIGKILL');
    await refreshUntilVisible(getHealth(/keys? cannot sign/));
    await page.goto(link);
    await saveScreenshot('cannot-sign');
    await page.getByRole('link', { name: /at margin -1 or less/ }).click();
    await page.waitForURL(/max_margin/);
    assert.equal(await page.getByRole('row', { name: /cannot sign/ }).count(), parseInt(await page.getByRole('status').innerText()));
  });

  test('a phone shows every cell without horizontal scrolling', async () => {
    await page.setViewportSize({ width: 380, height: 700 });
    await page.emulateMedia({ colorScheme: 'dark' });
    for (const [index, path] of ['', 'keys', 'operators', `search?query=${publicKey}`, `search?query=${culprit}`].entries()) {
      await page.goto(link + path);
      await saveScreenshot(`phone-${index}`);
      const rightEdges = await page.evaluate<number[]>('[...document.querySelectorAll("td, dd")].map((cell) => cell.getBoundingClientRect().right)');
      assert.ok(rightEdges.length > 0 && Math.max(...rightEdges) <= 380, `a cell of /${path} ends at ${Math.max(...rightEdges)}`);
      assert.equal(await page.evaluate('document.documentElement.scrollWidth'), 380);
    }
    await page.setViewportSize({ width: 1200, height: 600 });
  });

  test('without a quorum the page says so, and shows no availability', async () => {
    for (const node of (await cluster.listNodes()).filter(({ role }) => role === 'referee').slice(0, 3)) process.kill(node.pid, 'SIGKILL');
    await reloadUntilCount(getHealth('No quorum'), 1);
    assert.match(await getSection('Problems').innerText(), /referee-1 is unreachable.*referee-2 is unreachable.*referee-3 is unreachable/s);
    assert.equal(await getSection('Pool').or(getSection('Margins')).or(getSection('Activity')).count(), 0);
    await saveScreenshot('no-quorum');
    await page.goto(`${link}search?query=${publicKey}`);
    assert.equal(await getSection('Holders').getByRole('cell', { name: 'unknown' }).count(), 31);
    assert.deepEqual(browserErrors, []);
  });

  test('a link with another token is refused', async () => {
    assert.equal((await fetch(`${link.slice(0, -2)}/`)).status, 404);
  });

  test('a page that cannot update itself says that its data is old', async () => {
    relay?.kill();
    await refreshUntilVisible(getHealth('Not current'));
    assert.match(await page.getByRole('alert').innerText(), /old data, from \d{4}-.*does not respond/);
    await saveScreenshot('stale');
  });
});
