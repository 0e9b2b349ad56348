// Draws the stall and the chat. It knows nothing of Theseus. What visitors write only ever becomes `textContent`.

/** @typedef {{ id: string, name: string, hue: number }} Visitor */
/** @typedef {{ owner: { id?: string, name: string }, price: number }} Offer */
/** @typedef {{ name: string, hue?: number, text?: string, deed?: string }} Line */

export const SOUVENIRS = ["lantern", "kite", "compass", "drum"];
export const CHAT_LINES = 100;

/** @type {(id: string) => HTMLElement} */
const $ = (id) => document.getElementById(id);
/** @type {(template: string, list: string) => HTMLElement} */
const addRow = (template, list) => $(list).appendChild($(template).content.firstElementChild.cloneNode(true));
/** Another client may have written anything. @type {(value: unknown) => string} */
const textOf = (value) => (typeof value === "string" ? value.slice(0, $("message").maxLength) : "");

/** @type {Map<string, HTMLElement>} */
const rows = new Map();

/** @type {(gold: number) => void} */
export function showGold(gold) {
  $("gold").textContent = gold;
}

/** @type {(item: string, offer: Offer, me: Visitor) => void} */
export function showOffer(item, { owner, price }, me) {
  if (!rows.has(item)) return;
  const [, holder, button] = rows.get(item).children;
  button.disabled = owner.id === me.id;
  holder.textContent = button.disabled ? "yours" : owner.name || "at the stall";
  button.value = price;
  button.textContent = `${button.disabled ? "Sells" : "Buy"} for ${price}`;
}

/** @type {(line: Line) => void} */
export function showLine(line) {
  const [chat, words] = [$("chat"), textOf(line.text ?? line.deed)];
  if (!words) return;
  const atEnd = chat.scrollHeight - chat.scrollTop - chat.clientHeight < 20;
  const [name, text] = addRow("chat-row", "chat").children;
  name.textContent = line.name;
  name.style.color = `hsl(${Number.isFinite(line.hue) ? line.hue : 0} 65% 36%)`;
  text.textContent = words;
  text.classList.toggle("quiet", !line.text);
  if (chat.children.length > CHAT_LINES) chat.firstElementChild.remove();
  if (atEnd) chat.scrollTop = chat.scrollHeight;
}

/** @type {() => void} */
export function clearChat() {
  $("chat").replaceChildren();
}

/** @type {(text: string) => void} */
export function showNotice(text) {
  $("notice").textContent = text;
}

/** @type {(handlers: { onBuy(item: string, price: number): void, onSay(text: string): Promise<boolean> }) => void} */
export function start({ onBuy, onSay }) {
  for (const item of SOUVENIRS) {
    const row = addRow("item-row", "items");
    const [label, , button] = row.children;
    row.id = `item-${item}`;
    label.textContent = item;
    button.onclick = ({ detail: clicks }) => clicks < 2 && onBuy(item, Number(button.value));
    rows.set(item, row);
  }
  const input = $("message");
  input.disabled = $("send").disabled = false;
  $("say").onsubmit = async (event) => {
    event.preventDefault();
    const text = input.value.trim();
    input.value = "";
    if (text && !(await onSay(text))) input.value = `${text} ${input.value}`.trimEnd(); // so that it needn't be typed again
  };
}
