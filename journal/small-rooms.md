# Many small rooms

`lobbies.json` overloads nine servers. A count of the messages of a watched put at home showed a read of every version, by the copy that accepts it.
That copy now asks the coordinator for its vote instead. A place whose watchers take at most 33 changes a second is followed every 15 ms, not every 5.
