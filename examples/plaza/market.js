// The plaza's trades and its chat. stall.js only draws them, and backend.go carries the trades out.
//
// They need a space with transactions. Positions stay out of it, since a write there costs several times as much:
//
//   theseus space create plaza-market --transactions --home a --survive zone --shards 1
//
// A visitor can only append to the two logs:
//
//   {market}/chat          what visitors say, and the trades.
//   {market}/orders        what visitors want to buy.
//   {market}/items/NAME    who has a souvenir, and its price. While this is absent, the stall has it.
//   {market}/gold/ID       what a visitor has earned, less what they have spent.
//   {market}/refusals/ID   why a visitor's last order was turned down.
//   {market}/served        the last order that the backend has dealt with.
import { LogGoneError, TheseusError, TrimmedError, UnknownOutcomeError } from "./theseus.js";
import { nameOf } from "./login.js";
import { parse } from "./parse.js";
import * as stall from "./stall.js";

/** @typedef {import("../../sdk/typescript/src/index.js").Client} Client */
/** @typedef {import("../../sdk/typescript/src/index.js").Entry} Entry */
/** @typedef {import("./stall.js").Visitor} Visitor */

const CHAT = "{market}/chat";
const ORDERS = "{market}/orders";
const REFUSALS = "{market}/refusals/";
const ITEMS = "{market}/items/";
const GOLD = "{market}/gold/";
const PURSE = 50;
const RAISE = 5;
/** The subject of the backend's token. */
const BACKEND = "plaza";

/** @type {(entry: Entry | null) => import("./stall.js").Offer} */
const offerOf = (entry) => ({ owner: { id: parse(entry)?.owner, name: nameOf(parse(entry)?.owner) }, price: Math.trunc(parse(entry)?.price) || RAISE });
/** @type {(entry: Entry | null) => number} */
const goldOf = (entry) => PURSE + (Number(parse(entry)) || 0);

/**
 * The servers say who wrote an entry. Only the backend speaks for others, or anybody in a cluster without tokens.
 * @type {(entry: import("../../sdk/typescript/src/index.js").LogEntry) => import("./stall.js").Line}
 */
function lineOf(entry) {
  const { who, hue, text, deed } = parse(entry) ?? {};
  const trusted = entry.writer === BACKEND || entry.writer === "";
  return trusted ? { name: nameOf(who), hue, text, deed } : { name: nameOf(entry.writer), hue, text };
}

/** @type {(market: Client) => Promise<void>} */
async function followChat(market) {
  try {
    for await (const entry of market.follow(CHAT, { last: stall.CHAT_LINES })) stall.showLine(lineOf(entry));
  } catch (error) {
    if (!(error instanceof TrimmedError || error instanceof LogGoneError)) throw error;
    stall.clearChat(); // this tab has missed lines, so it starts again from the last ones
    await followChat(market);
  }
}

/** @type {(market: Client, me: Visitor) => Promise<void>} */
async function watchStall(market, me) {
  for await (const changes of market.watchPlace("{market}/")) { // each has whole trades
    for (const [name, entry] of changes) {
      if (name === GOLD + me.id) stall.showGold(goldOf(entry));
      else if (name === REFUSALS + me.id && entry) stall.showNotice(String(parse(entry)));
      else if (name.startsWith(ITEMS)) stall.showOffer(name.slice(ITEMS.length), offerOf(entry), me);
    }
  }
}

/**
 * Tells the visitor if a write fails. Returns false if it has certainly changed nothing.
 * @type {(write: Promise<unknown>) => Promise<boolean>}
 */
async function reported(write) {
  stall.showNotice("");
  try {
    await write;
    return true;
  } catch (error) {
    if (!(error instanceof TheseusError)) throw error;
    const unknown = error instanceof UnknownOutcomeError;
    if (unknown) stall.showNotice("No answer came. If it went through, the chat will show it.");
    else stall.showNotice(`That didn't go through: ${error.message}`);
    return unknown;
  }
}

/** @type {(market: Client, me: Visitor) => void} */
export function openMarket(market, me) {
  stall.start({
    onBuy: (item, price) => reported(market.append(ORDERS, JSON.stringify({ buyer: me.id, item, price }))),
    onSay: (text) => reported(market.append(CHAT, JSON.stringify({ who: me.id, hue: me.hue, text }))),
  });
  stall.showGold(goldOf(null));
  for (const item of stall.SOUVENIRS) stall.showOffer(item, offerOf(null), me);
  Promise.all([followChat(market), watchStall(market, me)]).catch((error) => stall.showNotice(`The market has closed: ${error.message}`));
}
