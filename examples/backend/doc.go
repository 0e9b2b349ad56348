// Package backend is for a game's trusted servers. It trades goods between bags that are different places, and keeps a top 10.
// It uses only the client's public calls, so import it or copy it. Trades need a space with transactions.
//
// A bag is a place, and a good is a counter in it. A unique item is a good with a name of its own and a count of 1.
//
//	{ada}/goods/NAME  a count. The game may add to it, and spend it with client.Min(0). It must not expire
//	{ada}/trades/ID   the bag's record of a trade
//	{ada}/escrow/ID   present while that record holds the bag's goods
//	{ada}/turn        counts the changes to the bag's records
//
// Players may read their bags. Only backends may write them, and the game must have both players' consent before it calls Finish.
//
// A trade is three transactions, each of which happens at most once:
//
//  1. The seller's goods go from the bag into its record.
//  2. The buyer's bag decides. It swaps the goods, or records that it never will.
//  3. The seller's bag gets what the buyer gave, or its own goods back.
//
// No backend owns a trade, and no step depends on a clock. So any number may finish and undo it at once, and all get the same outcome.
//
// # Restores
//
// A backup has each bag as it was at one moment, but not all at the same one. So a restore may have one side of a trade, and
// until Repair has run, that trade's goods are copied or lost. The same goes for putting one bag back. After Repair:
//
//   - Every trade is in both bags or in neither, and trades have changed the total of no good.
//   - A trade that was done before the backup began is still done, if all bags come from that backup.
//   - A later one may be undone, and so may the trades that passed its goods on.
//   - A count is negative only if the game spent, outside of trades, what such a trade had brought.
//
// # Limits
//
// Records are never deleted, since they stop late and repeated steps, and Repair needs them. Each trade leaves one in each bag.
// A bag takes one step at a time, so it suits a player, and not a shop that everybody uses.
package backend
