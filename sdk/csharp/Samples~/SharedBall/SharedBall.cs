using System;
using System.Threading.Tasks;
using Theseus;
using UnityEngine;

/// <summary>
/// Put this on a sphere, with `theseus dev` running. Press space to take the ball or to let it go.
/// Its owner moves it with the arrow keys, and every other player sees it move.
/// </summary>
public class SharedBall : MonoBehaviour
{
    const string Ball = "{pitch}/position";

    public string Cluster = "127.0.0.1:7400", Region = "a", Player = "ada";

    readonly float[] position = new float[3];
    readonly byte[] bytes = new byte[12];
    Client db;
    Ownership mine;

    bool IsMine => mine != null && !mine.Lost.IsCompleted;

    async void Start()
    {
        db = await Client.ConnectAsync(Cluster, new Options
        {
            Region = Region,
            OnWarning = Debug.LogWarning,
            OnConnectionChange = connected => Debug.Log(connected ? "Connected" : "Reconnecting"),
        });
        db.Watch(Ball, entry =>
        {
            if (IsMine || entry == null || entry.Value.Length != bytes.Length) return;
            Buffer.BlockCopy(entry.Value, 0, position, 0, bytes.Length);
            transform.position = new Vector3(position[0], position[1], position[2]);
        });
    }

    void Update()
    {
        if (db != null && Input.GetKeyDown(KeyCode.Space)) Report(IsMine ? mine.ReleaseAsync() : Take());
        if (!IsMine) return;
        position[0] += Input.GetAxis("Horizontal") * Time.deltaTime;
        position[2] += Input.GetAxis("Vertical") * Time.deltaTime;
        transform.position = new Vector3(position[0], position[1], position[2]);
        Buffer.BlockCopy(position, 0, bytes, 0, bytes.Length);
        Report(mine.PutAsync(bytes)); // once a frame: the client keeps the order, and builds no backlog
    }

    void OnDestroy() => db?.Dispose();

    async Task Take() => mine = await db.OwnAsync(Ball, Player, TimeSpan.FromSeconds(5));

    static async void Report(Task call)
    {
        try
        {
            await call;
        }
        catch (TheseusException e)
        {
            Debug.LogWarning(e.Message);
        }
    }
}
