// Sends numbered inputs to a match whose program echoes them, one every 10 ms, and checks that each comes back once
// and in order. It prints each epoch that it sees, so a failover is visible. In Unity, RunFrame is the body of Update.
//
// Usage: UNDERSTUDY_TOKEN=... EchoClient INPUT_COUNT

using System;
using System.IO;
using System.Threading;
using Understudy;

internal sealed class EchoClient
{
    private const int FrameMilliseconds = 10;

    private readonly MatchClient client;
    private readonly ulong inputCount;
    private ulong echoCount;
    private ulong epoch;

    private EchoClient(MatchClient client, ulong inputCount)
    {
        this.client = client;
        this.inputCount = inputCount;
    }

    /// <summary>Returns why the session is over, or <see cref="DisconnectReason.None"/>.</summary>
    private DisconnectReason RunFrame()
    {
        client.PollSocket();
        while (client.TryPollEvent(out MatchEvent matchEvent))
        {
            ArraySegment<byte> payload = matchEvent.Payload;
            if (matchEvent.Type == MatchEventType.Update)
            {
                if (payload.Count != sizeof(ulong) || BitConverter.ToUInt64(payload.Array, payload.Offset) != echoCount)
                {
                    throw new InvalidDataException($"update {echoCount} is not the echo of its input");
                }
                echoCount++;
            }
            else if (matchEvent.Type == MatchEventType.Disconnected)
            {
                Console.WriteLine($"{echoCount} echoes; {matchEvent.Message}");
                return matchEvent.Reason;
            }
        }

        if (client.Epoch != epoch && echoCount > 0)
        {
            epoch = client.Epoch;
            Console.WriteLine($"epoch {epoch}");
        }

        if (client.InputCount < inputCount)
        {
            // With a full buffer, the next frame sends the same input.
            client.TrySendInput(new ArraySegment<byte>(BitConverter.GetBytes(client.InputCount)));
        }
        else if (echoCount == inputCount && client.AcknowledgedInputCount == inputCount)
        {
            client.Close();
        }
        return DisconnectReason.None;
    }

    private static int Main(string[] arguments)
    {
        string token = Environment.GetEnvironmentVariable("UNDERSTUDY_TOKEN");
        if (token == null || arguments.Length != 1 || !ulong.TryParse(arguments[0], out ulong inputCount))
        {
            Console.Error.WriteLine("usage: UNDERSTUDY_TOKEN=... EchoClient INPUT_COUNT");
            return 1;
        }
        try
        {
            using (var client = new MatchClient(token))
            {
                var game = new EchoClient(client, inputCount);
                DisconnectReason reason;
                while ((reason = game.RunFrame()) == DisconnectReason.None)
                {
                    Thread.Sleep(FrameMilliseconds);
                }
                return reason == DisconnectReason.Left ? 0 : 1;
            }
        }
        catch (MatchException error)
        {
            Console.Error.WriteLine($"{error.Result}: {error.Message}");
            return 1;
        }
    }
}
