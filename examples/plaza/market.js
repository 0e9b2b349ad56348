// The plaza's trades and its chat. stall.js only draws them.
//
// They need a space with transactions. Positions stay out of it, since a write there costs several times as much:
//
//   theseus space create plaza-market --transactions --home a --survive zone --shards 1
//   theseus log retain '{market}/chat' --keep 100 --space plaza-market
//
//   {market}/items/NAME   who has a souvenir, and its price. While this is absent, the stall has it.
//   {market}/gold/ID      what a visitor has earned, less what they have spent.
//   {market}/chat         a log of what visitors say, and of the trades.
import { LogGoneError, TheseusError, TrimmedError, UnknownOutcomeError } from "./theseus.js";
import { parse } from "./parse.js";
import * as stall from "./stall.js";

/** @typedef {import("../../sdk/typescript/src/index.js").Client} Client */
/** @typedef {import("../../sdk/typescript/src/index.js").Entry} Entry */
/** @typedef {import("./stall.js").Visitor} Visitor */

const CHAT = "{market}/chat";
const ITEMS = "{market}/items/";
const GOLD = "{market}/gold/";
const PURSE = 50;
const RAISE = 5;
/** Visitors don't say goodbye. So this long after a trade, the souvenir goes back to the stall, and the gold is forgotten. */
const ttlMs = 3_600_000;

/** @type {(entry: Entry | null) => import("./stall.js").Offer} */
const offerOf = (entry) => ({ owner: parse(entry)?.owner, price: Math.trunc(parse(entry)?.price) || RAISE });
/** @type {(entry: Entry | null) => number} */
const goldOf = (entry) => PURSE + (Number(parse(entry)) || 0);

/**
 * Moves the souvenir and the gold, and tells the chat, all at one moment. Of those who buy at once, one succeeds.
 * @type {(market: Client, me: Visitor, item: string, agreed: number) => Promise<unknown>}
 */
const buy = (market, me, item, agreed) => market.transact([ITEMS + item, GOLD + me.id], ([offer, gold]) => {
  const { owner, price } = offerOf(offer);
  if (price !== agreed) throw new Error("Somebody was quicker.");
  if (goldOf(gold) < price) throw new Error("You haven't enough gold.");
  return [
    { op: "put", name: ITEMS + item, value: JSON.stringify({ owner: me, price: price + RAISE }), ttlMs },
    { op: "add", name: GOLD + me.id, delta: -price, ttlMs },
    { op: "add", name: GOLD + (owner?.id ?? "stall"), delta: price, ttlMs },
    { op: "append", name: CHAT, value: JSON.stringify({ who: me, deed: `bought the ${item} for ${price}` }) },
  ];
});

/** @type {(market: Client) => Promise<void>} */
async function followChat(market) {
  try {
    for await (const entry of market.follow(CHAT, { last: stall.CHAT_LINES })) stall.showLine(parse(entry));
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
    const unknown = error instanceof UnknownOutcomeError;
    if (unknown) stall.showNotice("No answer came. If it went through, the chat will show it.");
    else stall.showNotice(error instanceof TheseusError ? `That didn't go through: ${error.message}` : error.message);
    return unknown;
  }
}

/** @type {(market: Client, visitor: Visitor) => Promise<unknown>} */
export function openMarket(market, { id, name, hue }) {
  const me = { id, name, hue };
  stall.start({
    onBuy: (item, price) => reported(buy(market, me, item, price)),
    onSay: (text) => reported(market.append(CHAT, JSON.stringify({ who: me, text }))),
  });
  stall.showGold(goldOf(null));
  for (const item of stall.SOUVENIRS) stall.showOffer(item, offerOf(null), me);
  return Promise.all([followChat(market), watchStall(market, me)]);
}
