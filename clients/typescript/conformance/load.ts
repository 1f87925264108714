import { setTimeout as sleep } from "node:timers/promises";
import { Client, loadEndpoints } from "@woodhaven/escrowdb";

const ON_TIME_MS = 30;
const READ_DELAY_MS = 100;

export interface LoadCommand {
  endpoints: string;
  region?: string;
  client_count: number;
  rate: number;
  warmup_ms?: number;
  duration_ms: number;
  account_prefix: string;
  account_count: number;
}

function drawIndex(count: number): number {
  return Math.floor(Math.random() * count);
}

function getQuantile(values: number[], fraction: number): number {
  return Float64Array.from(values).sort()[Math.floor(values.length * fraction)] ?? 0;
}

/** Runs the open-loop load of the driver protocol. */
export async function runLoad(command: LoadCommand): Promise<object> {
  const { account_prefix: prefix, account_count: accountCount } = command;
  const endpoints = await loadEndpoints(command.endpoints);
  const clients = Array.from({ length: command.client_count }, () => new Client(endpoints, { region: command.region }));
  const latencies: number[] = [];
  const lags: number[] = [];
  let runningCount = 0;
  let errorCount = 0;

  async function runPayment(client: Client, scheduledTime: number, isMeasured: boolean): Promise<void> {
    const payerIndex = drawIndex(accountCount);
    const [payer, payee] = [`${prefix}${payerIndex}`, `${prefix}${(payerIndex + 1 + drawIndex(accountCount - 1)) % accountCount}`];
    if (isMeasured) lags.push(performance.now() - scheduledTime);
    runningCount++;
    try {
      const { consistencyToken } = await client.transfer({ accountId: payer, to: payee, amount: 1n });
      if (isMeasured) latencies.push(performance.now() - scheduledTime);
      await sleep(READ_DELAY_MS);
      await client.getAccount({ id: payer }, { consistencyToken });
    } catch {
      errorCount += Number(isMeasured);
    }
    runningCount--;
  }

  try {
    await Promise.all(clients.map((client) => client.getAccount({ id: `${prefix}0` })));
    const startTime = performance.now() + (command.warmup_ms ?? 0);
    for (let time = performance.now(); time < startTime + command.duration_ms; time -= (1000 * Math.log(1 - Math.random())) / command.rate) {
      while (time > performance.now()) await sleep(time - performance.now());
      void runPayment(clients[drawIndex(clients.length)] as Client, time, time >= startTime);
    }
    while (runningCount > 0) await sleep(READ_DELAY_MS);
  } finally {
    await Promise.all(clients.map((client) => client.close()));
  }
  return {
    payment_count: lags.length,
    on_time_count: latencies.filter((latency) => latency <= ON_TIME_MS).length,
    error_count: errorCount,
    p50_ms: getQuantile(latencies, 0.5),
    p99_ms: getQuantile(latencies, 0.99),
    lag_p99_ms: getQuantile(lags, 0.99),
  };
}
