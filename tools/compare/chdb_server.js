// Runs embedded ClickHouse in a process of its own, so that its CPU time is the engine's alone.
// Usage: node chdb_server.js DATA_DIRECTORY CONFIG_FILE
// Each input line is a JSON array of statements. Each output line is {"output": TSV of the last} or {"error": text}.
const { createInterface } = require("node:readline");
const chdb = require("chdb");

/**
 * @param {string} dataDirectory
 * @param {string} configFile
 */
async function serveRequests(dataDirectory, configFile) {
  const session = new chdb.Session(dataDirectory, { connectionArgs: [`--config-file=${configFile}`] });
  for await (const request of createInterface({ input: process.stdin })) {
    /** @type {{output?: string, error?: string}} */
    const response = {};
    try {
      for (const statement of JSON.parse(request)) response.output = session.query(statement, "TSV");
    } catch (error) {
      response.error = String(error);
    }
    process.stdout.write(JSON.stringify(response) + "\n");
  }
  session.close();
}

serveRequests(process.argv[2], process.argv[3]);
