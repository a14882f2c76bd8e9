// The part of the chdb package that chdb_server.js uses. The package is too large to install for a type check.
declare module "chdb" {
  export class Session {
    constructor(dataDirectory: string, options: { connectionArgs: string[] });
    query(statement: string, format: string): string;
    close(): void;
  }
}
