// Uses the console in Chromium. CHROMIUM names the browser, and SCREENSHOT_DIRECTORY receives a picture of each step.
import assert from 'node:assert/strict';
import { type ChildProcess, execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { readFile, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { after, before, describe, test } from 'node:test';
import { setTimeout } from 'node:timers/promises';
import { type Browser, chromium, type Locator, type Page } from 'playwright-core';
import { DevCluster } from '../cluster/dev-cluster.ts';

const VAULT_ID = 'private-vault-name';
/** Has the maximum length, and no character at which a line may break. */
const LONG_NAME = 'w'.repeat(64);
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
    for (let count = 0; count < 5; count++) await page.keyboard.press('Tab');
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

  function runKeyforge(profile: string, ...args: string[]): string {
    const env = { ...process.env, KEYFORGE_PROFILE: join(cluster.clusterDirectory, `${profile}.toml`) };
    return execFileSync(cluster.program, args, { cwd: cluster.clusterDirectory, env, encoding: 'utf8', stdio: 'pipe' });
  }

  /** Gives a new certificate a role, and writes the profile with that role's name. */
  async function addCertificate(role: 'tenant' | 'auditor', name: string): Promise<void> {
    runKeyforge('client', 'credentials', 'create', role);
    runKeyforge('client', 'admin', `add-${role}`, name, `${role}.crt`);
    const template = await readFile(join(cluster.clusterDirectory, 'client.toml'), 'utf8');
    await writeFile(join(cluster.clusterDirectory, `${role}.toml`), template.replaceAll(/clients\/admin(?=\.(crt|key))/g, role));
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

  test('a healthy cluster has bars and a rate in each period, and shows no vault ID', async () => {
    await reloadUntilCount(getSection('Pool').getByTitle(/: online/), 31);
    await refreshUntilVisible(getHealth(/^1 ejection in 24 hours$/));
    assert.equal(await page.getByRole('status').getAttribute('class'), 'caution');
    for (const period of ['24h', '5m']) {
      await page.getByRole('link', { name: period, exact: true }).click();
      await page.waitForURL(`${link}?window=${period}#activity`);
      assert.equal(await page.locator('[aria-current]').innerText(), period);
      for (const name of [/New keys per hour/, /latency/]) {
        const bar = await page.getByRole('img', { name }).locator('rect[class]').last().boundingBox();
        assert.ok(bar !== null && bar.width > 2 && bar.height > 0, `${period} ${name}: the last bar is ${JSON.stringify(bar)}`);
      }
    }
    assert.match(await getSection('Activity').innerText(), /\d+ new keys in this period: [\d,]+ per hour/);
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

  test('search by keyboard finds a key, a shortened ID, an address and an operator, and shows other input as text', async () => {
    await searchByKeyboard(` 0x${publicKey.toUpperCase()} `, /\/key\?index=/);
    assert.equal(await getSection('Holders').getByRole('link').count(), 31);
    await saveScreenshot('key');
    assert.match(await getSection('Key').innerText(), /Usable holders can sign now.*Live holders are/);
    const shortKey = (await page.locator('h1').innerText()).replace('Key ', '');
    await searchByKeyboard(await getSection('Generations').locator('code').innerText(), /\/session\?id=/);
    await searchByKeyboard(shortKey, /\/key\?index=/);
    await searchByKeyboard(runKeyforge('client', 'key', 'address', VAULT_ID, '--chain', 'solana').trim(), /\/key\?index=/);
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
    assert.match(await getSection('Problems').innerText(), /Since \d{4}-.* according to referee-\d/);
    assert.match(await page.getByRole('status').innerText(), /problem/);

    assert.deepEqual(await page.evaluate('[document.activeElement.textContent, getSelection().toString()]'), [culprit, culprit]);
    assert.equal(await page.getByRole('searchbox').inputValue(), 'unfinished');
    const shift = ((await focused.boundingBox())?.y ?? NaN) - (initialBox?.y ?? NaN);
    assert.ok(Math.abs(shift) < 3, `the focused link moved by ${shift} pixels`);
    await saveScreenshot('failed-domain');
  });

  test('an address leads to its key, which lists who authorized its signatures and exports', async () => {
    await addCertificate('tenant', LONG_NAME);
    const spendingKey = (JSON.parse(runKeyforge('tenant', 'spending-key', 'create', 'spending.pem', '--json')) as { public_key: string }).public_key;
    runKeyforge('tenant', 'spending-key', 'enroll', 'spending.pem');
    runKeyforge('tenant', 'key', 'create', VAULT_ID, '--curve', 'secp256k1');
    const signed = runKeyforge('tenant', 'sign', VAULT_ID, '--message', '00', '--spending-key', 'spending.pem', '--json');
    const requestId = (JSON.parse(signed) as { request_id: string }).request_id;
    runKeyforge('tenant', 'spending-key', 'authorize-export', VAULT_ID, '--recovery-key', 'spending.pem.recovery');

    await searchByKeyboard(runKeyforge('tenant', 'key', 'address', VAULT_ID, '--chain', 'bitcoin-taproot').trim(), /\/key\?index=/);
    await page.getByRole('link', { name: 'Signing and export authorizations' }).click();
    await page.waitForURL(/audit\?key=/);
    const rows = getSection('Authorizations').locator('tbody tr');
    assert.equal(await rows.count(), 2);
    assert.match(await rows.last().innerText(), new RegExp(`UTC\\s+signing request\\s+${LONG_NAME}\\s+${spendingKey.slice(0, 12)}.*${requestId}`, 's'));
    await rows.last().getByRole('link', { name: LONG_NAME }).click();
    await page.waitForURL(/audit\?tenant=/);
    assert.deepEqual(await rows.locator('[data-label=Kind]').allInnerTexts(), ['export request', 'signing request', 'enrollment']);
    assert.ok(!(await page.content()).includes(VAULT_ID));
    await saveScreenshot('audit');
    await searchByKeyboard(requestId, /audit\?.*end=/);
    await searchByKeyboard(requestId.replace(/(.{8})(.{4})(.{4})(.{4})/, '$1-$2-$3-$4-'), /audit\?.*end=/);
    assert.ok((await rows.first().innerText()).includes(requestId));
    await searchByKeyboard(spendingKey, /audit\?tenant=/);
    await searchByKeyboard(runKeyforge('tenant', 'key', 'address', VAULT_ID, '--chain', 'bitcoin-taproot', '--path', 'm/0/1').trim(), /\/search\?/);
    assert.match(await getSection('Results').innerText(), /has derived from a vault/);
  });

  test('a pending enrollment and a closing vault show their deadlines', async () => {
    runKeyforge('client', 'key', 'close', VAULT_ID, '--confirm', publicKey);
    runKeyforge('client', 'spending-key', 'create', 'late.pem');
    runKeyforge('client', 'spending-key', 'enroll', 'late.pem');
    const assertInAWeek = async (cell: Locator): Promise<void> => {
      const days = (Date.parse(await cell.innerText()) - Date.now()) / 86_400_000;
      assert.ok(Math.abs(days - 7) < 0.01, `the deadline is in ${days} days`);
    };
    await page.goto(`${link}tenants`);
    await refreshUntilVisible(page.locator('[data-label="Takes effect"] strong'));
    await assertInAWeek(page.locator('[data-label="Takes effect"] strong'));
    await saveScreenshot('tenants');
    await page.getByRole('link', { name: 'Keys', exact: true }).click();
    await page.getByRole('link', { name: 'closing', exact: true }).click();
    await page.waitForURL(/state=closing/);
    await assertInAWeek(page.getByRole('row', { name: publicKey }).locator('[data-label=Closes]'));
    await saveScreenshot('closing');
    await page.getByRole('link', { name: 'closed', exact: true }).click();
    await page.getByText('with 0 vaults').waitFor();
    await page.goto(link);
    assert.match(await getSection('Problems').innerText(), /takes effect at \d{4}-.*1 vault of admin is closing; the earliest deadline is \d{4}-/s);
  });

  test('a revoked auditor and a mistyped page do not read as outages', async () => {
    await addCertificate('auditor', 'compliance');
    const auditorRelay = spawn(cluster.program, ['console', '--profile', join(cluster.clusterDirectory, 'auditor.toml')]);
    const auditorPage = await page.context().browser()!.newPage();
    try {
      const [auditorLink] = (await once(createInterface({ input: auditorRelay.stdout }), 'line')) as [string];
      assert.equal((await auditorPage.goto(`${auditorLink}opertors`))?.status(), 404);
      assert.equal(await auditorPage.locator('h1').innerText(), 'Not found');
      assert.match(await auditorPage.getByRole('status').innerText(), /problem/);
      runKeyforge('client', 'admin', 'revoke-auditor', 'compliance');
      while ((await auditorPage.goto(auditorLink))?.ok()) await setTimeout(POLL_INTERVAL_MS);
      assert.equal(await auditorPage.getByRole('status').innerText(), 'Access denied');
      assert.match(await auditorPage.locator('#error').innerText(), /auditor compliance is revoked/);
    } finally {
      auditorRelay.kill();
      await auditorPage.close();
    }
  });

  test('the header of every page counts the keys that cannot sign, and a list has them all', async () => {
    // The layout test lists this operator. Its admission is confirmed only while a quorum of the pool runs.
    runKeyforge('client', 'operator', 'init', '--name', `o${LONG_NAME.slice(1)}`, '--failure-domain', `d${LONG_NAME.slice(1)}`, '--dir', 'joiner');
    runKeyforge('client', 'admin', 'admit', join('joiner', `o${LONG_NAME.slice(1)}.join.json`));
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

  test('a phone and a desktop show every cell without horizontal scrolling, also with the longest names', async () => {
    const paths = ['', 'keys', 'operators', 'tenants', `audit?tenant=${LONG_NAME}`, 'closings?state=closing',
      ...[publicKey, culprit, `o${LONG_NAME.slice(1)}`].map((text) => `search?query=${text}`)];
    await page.emulateMedia({ colorScheme: 'dark' });
    for (const width of [380, 1000, 1200]) {
      await page.setViewportSize({ width, height: 600 });
      for (const [index, path] of paths.entries()) {
        await page.goto(link + path);
        await saveScreenshot(`width-${width}-${index}`);
        const rightEdges = await page.evaluate<number[]>('[...document.querySelectorAll("td, dd")].map((cell) => cell.getBoundingClientRect().right)');
        assert.ok(rightEdges.length > 0 && Math.max(...rightEdges) <= width - 16, `a cell of /${path} ends at ${Math.max(...rightEdges)} of ${width}`);
        assert.equal(await page.evaluate('document.documentElement.scrollWidth'), width, path);
      }
    }
  });

  test('without a quorum of witnesses the page names the leader, and says that nothing can sign', async () => {
    await reloadUntilCount(getHealth('Too few witnesses: nothing can sign'), 1);
    assert.match(await getSection('No quorum').innerText(), /referee-\d leads, but fewer than \d+ witnesses are healthy. No key can sign/);
    await saveScreenshot('no-witnesses');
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

  test('the verdict of an invalid partial signature warns that its evidence holds the message', async (t) => {
    await cluster.stopCluster();
    cluster = await DevCluster.startClusterAfterScenario({
      name: 'invalid-partial', cluster: { operators: 36 }, phases: [{ duration_s: 3, creates_per_s: 2, signatures_per_s: 10 }],
      adversaries: [{ behavior: 'invalid-partial', operators: 2 }],
    });
    const signingRelay = spawn(cluster.program, ['console', '--profile', join(cluster.clusterDirectory, 'client.toml')]);
    t.after(() => signingRelay.kill());
    const [signingLink] = (await once(createInterface({ input: signingRelay.stdout }), 'line')) as [string];
    await page.goto(signingLink);
    await getSection('Verdicts').getByRole('row', { name: /holds the message/ }).getByRole('link').first().click();
    assert.match(await getSection('Evidence').innerText(), /holds the tenant's message/);
    assert.equal(await getSection('Session').count(), 0);
    await saveScreenshot('signing-verdict');
    await getSection('Signature').getByRole('link', { name: /Generation \d/ }).click();
    await page.waitForURL(/\/key\?index=/);
  });
});
