// A visitor's use of the plaza's market.
import { shows } from "./browser.js";
import { url } from "./cluster.js";

/** @typedef {import("playwright-core").Page} Page */

/** @type {(browser: import("playwright-core").BrowserContext, region: string) => Promise<Page>} */
export async function visit(browser, region) {
  const page = await browser.newPage();
  await page.goto(`${url}/plaza/?region=${region}`);
  await shows(page, "#gold", "50");
  return page;
}

/** @type {(page: Page, text: string) => Promise<void>} */
export async function say(page, text) {
  await page.fill("#message", text);
  await page.press("#message", "Enter");
}

/** @type {(page: Page) => Promise<string[]>} */
export const lines = (page) => page.locator("#chat li > :last-child").allTextContents();
