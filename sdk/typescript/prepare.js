// Builds the client whenever npm installs or packs it from source. npm fetches no tools for a folder that it only links to.
import { execSync } from "node:child_process";
import { existsSync } from "node:fs";

const cwd = new URL(".", import.meta.url);
const run = (command) => execSync(command, { cwd, stdio: "inherit" });

if (!existsSync(new URL("node_modules/typescript", cwd))) run("npm ci --prefix . --global=false --include=dev --ignore-scripts --no-audit --no-fund");
run("node node_modules/typescript/bin/tsc");
