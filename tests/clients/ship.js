// Sends "line 0" to "line COUNT-1" through a real client library, with its default retry behaviour.
// The clients named _retrying, _timeout and _pipe have settings that outlast a fault.
// usage: node ship.js CLIENT URL SERVICE COUNT
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { ProtobufLogsSerializer } from "@opentelemetry/otlp-transformer";

const [clientName, url, service, lineCount] = process.argv.slice(2);

const endpoint = `${url}/v1/logs`;

// Throws if the records cannot be serialized, or are invalid or too large.
async function post(logs) {
  const body = ProtobufLogsSerializer.serializeRequest(logs);
  const headers = { "Content-Type": "application/x-protobuf", "Idempotency-Key": randomUUID() };
  for (;; await sleep(2000)) {
    const request = { method: "POST", headers, body, signal: AbortSignal.timeout(60_000) };
    const status = await fetch(endpoint, request).then((reply) => reply.text().then(() => reply.status)).catch(() => 0);
    if (status === 200) return { code: 0 };
    if (status === 400 || status === 413) throw new Error(`the records got status ${status}`);
  }
}

async function send(logs) {
  const whole = await post(logs).catch((error) => ({ code: 1, error }));
  const half = logs.length >> 1;
  if (whole.code === 0 || half === 0) return whole;
  const results = [await send(logs.slice(0, half)), await send(logs.slice(half))];
  return results.find((result) => result.code !== 0) ?? results[0];
}

async function createOtelShipper(exporterPackage, isRetrying = false) {
  const { OTLPLogExporter } = await import(exporterPackage);
  const { resourceFromAttributes } = await import("@opentelemetry/resources");
  const { BatchLogRecordProcessor, LoggerProvider } = await import("@opentelemetry/sdk-logs");
  const exporter = isRetrying
    ? { export: (logs, done) => send(logs).then(done), forceFlush: async () => {}, shutdown: async () => {} }
    : new OTLPLogExporter({ url: endpoint, compression: "gzip" });
  const limits = isRetrying
    ? { maxQueueSize: 1_000_000, maxExportBatchSize: 50_000, exportTimeoutMillis: 86_400_000 }
    : {};
  const provider = new LoggerProvider({
    resource: resourceFromAttributes({ "service.name": service }),
    processors: [new BatchLogRecordProcessor({ exporter, scheduledDelayMillis: 200, ...limits })],
  });
  const logger = provider.getLogger("test");
  if (isRetrying) {
    const cyclicBody = {};
    cyclicBody.parent = cyclicBody;
    logger.emit({ body: cyclicBody });
  }
  // An application may change an object that it has logged.
  const makeBody = (text) => (isRetrying ? { text, get time() { return Date.now(); } } : text);
  return {
    writeLine: (text, index) =>
      logger.emit({ body: makeBody(text), severityNumber: 13, severityText: "WARN", attributes: { index } }),
    close: () => provider.shutdown(),
  };
}

async function createWinstonShipper(json, timeout) {
  const { default: winston } = await import("winston");
  const { default: LokiTransport } = await import("winston-loki");
  const transport = new LokiTransport({ host: url, labels: { service_name: service }, interval: 0.2, json, timeout });
  if (transport.batcher.options.json !== json) throw new Error("winston-loki could not load snappy");
  const logger = winston.createLogger({ transports: [transport] });
  return {
    writeLine: (message) => logger.warn(message),
    close: () => new Promise((resolve) => transport.batcher.close(resolve)),
  };
}

async function createWinstonPipeShipper() {
  const { createLogger, format, transports } = (await import("winston")).default;
  process.stdout._handle?.setBlocking?.(true);
  const logger = createLogger({
    format: format.combine(format.errors({ stack: true }), format.timestamp(), format.json()),
    transports: [new transports.Console()],
  });
  return {
    writeLine: (message) => logger.warn(Object.assign(new Error(message), { service, padding: "x".repeat(10_000) })),
    close: async () => logger.on("finish", () => process.exit(0)).end(),
  };
}

async function createPinoShipper() {
  const { default: pino } = await import("pino");
  const { default: pinoLoki } = await import("pino-loki");
  const stream = pinoLoki({ host: url, labels: { service_name: service }, batching: { interval: 0.2 } });
  const logger = pino(stream);
  return { writeLine: (message) => logger.warn(message), close: () => sleep(500).then(() => stream.end()) };
}

async function createPinoPipeShipper() {
  const { default: pino } = await import("pino");
  const logger = pino({ base: { service } });
  return { writeLine: (message) => logger.warn(message), close: async () => logger.flush() };
}

async function createElasticsearchShipper(isRetrying = false) {
  const { Client } = await import("@elastic/elasticsearch");
  const { PassThrough } = await import("node:stream");
  const limits = isRetrying ? { maxRetries: Number.MAX_SAFE_INTEGER } : {};
  const client = new Client({ node: url, compression: true, ...limits });
  const lines = new PassThrough({ objectMode: true });
  const bulk = client.helpers.bulk({
    datasource: lines,
    flushBytes: 10_000,
    onDocument: () => ({ create: { _index: service, ...(isRetrying && { _id: randomUUID() }) } }),
  });
  const result = Promise.resolve(bulk);
  return {
    writeLine: (message) => lines.write({ "@timestamp": new Date(), level: "warn", message }),
    close: async () => {
      lines.end();
      if ((await result).failed > 0) throw new Error("the bulk helper reported failed documents");
    },
  };
}

const shipperFactories = {
  otlp_json: () => createOtelShipper("@opentelemetry/exporter-logs-otlp-http"),
  otlp_protobuf: () => createOtelShipper("@opentelemetry/exporter-logs-otlp-proto"),
  otlp_retrying: () => createOtelShipper("@opentelemetry/exporter-logs-otlp-proto", true),
  winston_protobuf: () => createWinstonShipper(false),
  winston_json: () => createWinstonShipper(true),
  winston_timeout: () => createWinstonShipper(true, 120_000),
  winston_pipe: createWinstonPipeShipper,
  pino: createPinoShipper,
  pino_pipe: createPinoPipeShipper,
  elasticsearch: createElasticsearchShipper,
  elasticsearch_retrying: () => createElasticsearchShipper(true),
};

const shipper = await shipperFactories[clientName]();
for (let index = 0; index < Number(lineCount); ++index) {
  shipper.writeLine(`line ${index}`, index);
  await sleep(2);
}
console.error("every line is written");
await shipper.close();
