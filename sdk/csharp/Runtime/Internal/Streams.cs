using System.IO;
using System.Net.Security;
using System.Net.Sockets;
using System.Threading;
using System.Threading.Tasks;

namespace Theseus.Internal
{
    // Mono's SslStream is asynchronous inside. A blocking call on it hands each read or write of the socket to the thread
    // pool, which makes 4 KB of garbage for a request. An asynchronous call that never has to wait makes none of that.
    // So the connection's own threads make asynchronous calls on TLS, and the socket beneath blocks in them.

    /// <summary>A socket whose asynchronous calls have ended when they return.</summary>
    sealed class BlockingStream : NetworkStream
    {
        public BlockingStream(Socket socket) : base(socket, true) { }

        public override Task<int> ReadAsync(byte[] buffer, int at, int count, CancellationToken cancel) => Task.FromResult(Read(buffer, at, count));

        public override Task WriteAsync(byte[] buffer, int at, int count, CancellationToken cancel)
        {
            Write(buffer, at, count);
            return Task.CompletedTask;
        }
    }

    /// <summary>TLS over a BlockingStream.</summary>
    sealed class BlockingTls : SslStream
    {
        public BlockingTls(Stream socket, RemoteCertificateValidationCallback validate) : base(socket, false, validate) { }

        public override int Read(byte[] buffer, int at, int count) => ReadAsync(buffer, at, count).GetAwaiter().GetResult();

        public override void Write(byte[] buffer, int at, int count) => WriteAsync(buffer, at, count).GetAwaiter().GetResult();
    }
}
