// Paths are from the repository's root, where test/lint/run starts ESLint.
import js from "@eslint/js";
import { defineConfig, globalIgnores } from "eslint/config";
import globals from "globals";
import typescript from "typescript-eslint";

const pages = ["examples/plaza/**", "internal/frontend/dashboard/page/**"];
const unused = ["error", { argsIgnorePattern: "^_", ignoreRestSiblings: true }];

export default defineConfig(
  globalIgnores(["**/dist/", "examples/plaza/theseus.js", "sdk/typescript/src/proto/"]), // all are generated
  js.configs.recommended,
  { linterOptions: { reportUnusedDisableDirectives: "error" } },
  { rules: { "no-unused-vars": unused } },
  { files: ["**/*.ts"], extends: [typescript.configs.recommended], rules: { "@typescript-eslint/no-unused-vars": unused } },
  { files: pages, languageOptions: { globals: globals.browser } },
  { ignores: pages, languageOptions: { globals: globals.node } },
  { files: ["sdk/typescript/test/**"], languageOptions: { globals: globals.browser } }, // some of it runs in Chromium
);
