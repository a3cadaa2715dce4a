// Builds keyforge and runs a temporary `keyforge dev` cluster on loopback.
import { type ChildProcess, execFile, spawn } from 'node:child_process';
import { once } from 'node:events';
import { mkdtemp, readFile, rm, writeFile } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { fileURLToPath } from 'node:url';
import { promisify } from 'node:util';

const runFile = promisify(execFile);
const REPOSITORY_ROOT = fileURLToPath(new URL('../..', import.meta.url));

/** An entry of cluster.json. */
export interface ClusterNode {
  name: string;
  role: 'referee' | 'coordinator' | 'operator';
  failure_domain?: string;
  api_address?: string;
  config: string;
  pid: number;
}

/** Runs a program that prints one JSON value, and parses that value. */
export async function runJsonCommand<T>(program: string, args: string[]): Promise<T> {
  const { stdout } = await runFile(program, [...args, '--json']);
  return JSON.parse(stdout) as T;
}

export class DevCluster {
  private process?: ChildProcess;

  private constructor(readonly directory: string) {}

  /** Starts a cluster and resolves when it has printed its `ready` line. */
  static startCluster(operatorCount: number): Promise<DevCluster> {
    return DevCluster.buildAndStart(['keyforge'], (cluster) => cluster.startProcess('--operators', String(operatorCount)));
  }

  /** Resumes the cluster of `keyforge-testbed demo`: 32 operators, of which one was ejected for an invalid share. */
  static startClusterWithVerdict(): Promise<DevCluster> {
    return DevCluster.buildAndStart(['keyforge', 'keyforge-testbed', 'keyforge-verify'], async (cluster) => {
      await runFile(`${cluster.program}-testbed`, ['demo', '--dir', cluster.clusterDirectory]);
      await cluster.startProcess();
    });
  }

  /** Resumes the cluster that a run of the testbed leaves. */
  static startClusterAfterScenario(scenario: object): Promise<DevCluster> {
    return DevCluster.buildAndStart(['keyforge', 'keyforge-testbed'], async (cluster) => {
      await writeFile(join(cluster.directory, 'scenario.json'), JSON.stringify(scenario));
      const args = ['run', 'scenario.json', '--report', 'report.json', '--dir', cluster.clusterDirectory];
      await runFile(`${cluster.program}-testbed`, args, { cwd: cluster.directory });
      await cluster.startProcess();
    });
  }

  private static async buildAndStart(programs: string[], start: (cluster: DevCluster) => Promise<void>): Promise<DevCluster> {
    const cluster = new DevCluster(await mkdtemp(join(tmpdir(), 'keyforge-')));
    try {
      await runFile('go', ['build', '-o', cluster.directory, ...programs.map((name) => `./cmd/${name}`)], { cwd: REPOSITORY_ROOT });
      await start(cluster);
    } catch (error) {
      await cluster.stopCluster();
      throw error;
    }
    return cluster;
  }

  /** The path of the keyforge executable. */
  get program(): string {
    return join(this.directory, 'keyforge');
  }

  /** The directory of `keyforge dev`. */
  get clusterDirectory(): string {
    return join(this.directory, 'cluster');
  }

  private async startProcess(...flags: string[]): Promise<void> {
    const args = ['dev', '--dir', this.clusterDirectory, ...flags];
    const child = spawn(this.program, args, { stdio: ['ignore', 'pipe', 'inherit'] });
    this.process = child;
    for await (const line of createInterface({ input: child.stdout })) {
      if (line.startsWith('ready')) {
        child.stdout.resume();
        return;
      }
    }
    throw new Error('keyforge dev exited before it printed "ready"');
  }

  /** Runs a client command with the cluster's profile. */
  runClientCommand<T>(...args: string[]): Promise<T> {
    return runJsonCommand<T>(this.program, [...args, '--profile', join(this.clusterDirectory, 'client.toml')]);
  }

  /** Returns the nodes of the current run. */
  async listNodes(): Promise<ClusterNode[]> {
    return (JSON.parse(await readFile(join(this.clusterDirectory, 'cluster.json'), 'utf8')) as { nodes: ClusterNode[] }).nodes;
  }

  /** Stops every node and deletes the directory. */
  async stopCluster(): Promise<void> {
    if (this.process?.kill('SIGTERM')) await once(this.process, 'exit');
    await rm(this.directory, { recursive: true, force: true });
  }
}
