using System;
using System.Threading;
using System.Threading.Tasks;

namespace Theseus.Internal
{
    /// <summary>One answer of the token source.</summary>
    struct Credential
    {
        public string Text;
        /// <summary>Rises with each time that the source is asked.</summary>
        public long Serial;
    }

    /// <summary>Keeps the connections' tokens fresh. None is shown a token that was asked for earlier than one that it has been shown.</summary>
    sealed class Tokens
    {
        readonly Steering steering;
        readonly Loop loop;
        readonly Func<Task<string>> source;
        readonly Bell renewed = new Bell();
        long asked;
        Credential refreshed; // the latest that the application has had fetched

        public Tokens(Steering steering, Loop loop, Func<Task<string>> source)
        {
            this.steering = steering;
            this.loop = loop;
            this.source = source;
        }

        /// <summary>Asks the application, whose code may throw or hang.</summary>
        public async Task<Credential> Fetch(CancellationToken stop)
        {
            if (source == null) return new Credential { Text = "" };
            var serial = ++asked;
            using (var deadline = new Deadline(Rules.DefaultTimeoutMs, stop))
            {
                Task<string> token = null;
                await loop.CallBack(() => token = source(), deadline.Token);
                if (token == null || !await Time.Within(token, deadline.Token)) throw new TimeoutException("none came");
                return new Credential { Text = (await token ?? "").Trim(), Serial = serial };
            }
        }

        public async Task Refresh(Deadline deadline, CancellationToken cancel)
        {
            if (source == null) throw Requests.Invalid("the client has no token source");
            Credential fresh;
            try
            {
                fresh = await Fetch(deadline.Token);
            }
            catch (Exception e)
            {
                throw Time.GaveUp("getting a token: " + e.Message, cancel);
            }
            if (fresh.Serial > refreshed.Serial) refreshed = fresh;
            for (steering.Excuse(); !deadline.Over; await Time.Sleep(Rules.MinRetryPauseMs, deadline.Token))
            {
                var connection = await steering.Current(deadline.Token);
                if (connection == null) break;
                var answer = Present(connection, fresh);
                var response = await Time.Within(answer, deadline.Token) ? await answer : null;
                if (response?.Code == Code.Ok) return;
                if (response != null) throw response.Failure(Op.Auth);
            }
            throw Time.GaveUp(steering.Unreachable, cancel);
        }

        /// <summary>
        /// Is called before a connection is given any call, and replaces its token before that expires.
        /// If that fails, the server says goodbye in the end, and the client connects again.
        /// </summary>
        public async Task Keep(Connection connection)
        {
            if (refreshed.Serial > connection.TokenSerial) await Present(connection, refreshed);
            while (source != null && Time.Now < connection.TokenEnds && !connection.Retired)
            {
                var ends = connection.TokenEnds;
                var left = Math.Min(ends - Time.Now, int.MaxValue);
                await renewed.Wait(Math.Max(Rules.MinRenewalMs, left / 2 + Time.Jitter(left / 8)), connection.Life);
                if (connection.Retired || connection.TokenEnds != ends) continue;
                try
                {
                    await Present(connection, await Fetch(connection.Life));
                }
                catch (Exception e)
                {
                    if (!connection.Retired) loop.Warn("getting a token: " + e.Message);
                }
            }
        }

        /// <summary>Sends a token, behind which the server holds later requests. If a later one has been sent, it only pings.</summary>
        async Task<Response> Present(Connection connection, Credential token)
        {
            if (token.Serial < connection.TokenSerial) return await connection.RoundTrip(new Request(Op.Ping));
            connection.TokenSerial = token.Serial;
            var response = await connection.RoundTrip(new Request(Op.Auth) { Hello = new Hello { Token = token.Text } });
            if (response?.Code != Code.Ok) return response;
            connection.TokenEnds = Time.Now + response.TokenLifeMs;
            renewed.Ring();
            return response;
        }
    }
}
