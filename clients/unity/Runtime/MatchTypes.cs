using System;

namespace Understudy
{
    /// <summary>The outcome of a call to the C library.</summary>
    public enum MatchResult
    {
        /// <summary>The call succeeded.</summary>
        Ok = 0,
        /// <summary>Too many inputs are unacknowledged. The same input can be sent later.</summary>
        BufferFull = 1,
        /// <summary>The connection accepts no more inputs.</summary>
        Closed = 2,
        /// <summary>A token, an option or a payload is invalid.</summary>
        InvalidArgument = 3,
        /// <summary>A socket operation failed.</summary>
        SocketError = 4,
    }

    /// <summary>The type of an event.</summary>
    public enum MatchEventType
    {
        /// <summary>No event is waiting.</summary>
        None = 0,
        /// <summary>The join is committed. This precedes every update.</summary>
        Connected = 1,
        /// <summary>The next datagram, or the next segment of the TCP stream.</summary>
        Update = 2,
        /// <summary>The program has ended its direction of the TCP stream.</summary>
        UpdateEnd = 3,
        /// <summary>The last event.</summary>
        Disconnected = 4,
    }

    /// <summary>Why a session is over.</summary>
    public enum DisconnectReason
    {
        /// <summary>The event is not a disconnection.</summary>
        None = 0,
        /// <summary>The client called <see cref="MatchClient.Close"/>.</summary>
        Left = 1,
        /// <summary>The program closed the TCP connection, or does not listen on the port.</summary>
        ClosedByProgram = 2,
        /// <summary>The program ended, and all its updates have arrived.</summary>
        MatchEnded = 3,
        /// <summary>No replica can continue the match.</summary>
        MatchLost = 4,
        /// <summary>The client did not read its updates, or its inputs did not arrive.</summary>
        TooSlow = 5,
        /// <summary>The match received nothing from the client for too long.</summary>
        IdleTimeout = 6,
        /// <summary>One side sent an invalid frame.</summary>
        ProtocolViolation = 7,
        /// <summary>The session ended earlier, and the match no longer has the reason.</summary>
        UnknownSession = 8,
        /// <summary>The token had expired at the time of the join.</summary>
        TokenExpired = 9,
        /// <summary>The player already has as many sessions as its token permits.</summary>
        SessionLimit = 10,
        /// <summary>The match has the largest possible number of sessions.</summary>
        MatchFull = 11,
        /// <summary>The match has no such port.</summary>
        UnknownPort = 12,
        /// <summary>The join was neither accepted nor refused in time.</summary>
        JoinTimeout = 13,
        /// <summary>The match was silent for too long.</summary>
        SilenceTimeout = 14,
        /// <summary>The match ended without closing the session, so its last updates may be missing.</summary>
        MatchEndedIncomplete = 15,
    }

    /// <summary>Something that has happened in a session.</summary>
    public struct MatchEvent
    {
        /// <summary>The type.</summary>
        public MatchEventType Type { get; internal set; }

        /// <summary>The payload of an update. The next <see cref="MatchClient.TryPollEvent"/> overwrites it.</summary>
        public ArraySegment<byte> Payload { get; internal set; }

        /// <summary>Why the session is over, in a disconnection.</summary>
        public DisconnectReason Reason { get; internal set; }

        /// <summary>That reason as text, or null in any other event.</summary>
        public string Message { get; internal set; }
    }

    /// <summary>The settings of a client. A value that is zero has its default.</summary>
    public struct MatchOptions
    {
        /// <summary>The UDP port to join. Without a UDP or a TCP port, the client joins the first of the token.</summary>
        public ushort UdpPort { get; set; }

        /// <summary>The TCP port to join instead.</summary>
        public ushort TcpPort { get; set; }

        /// <summary>The time within which the join must be accepted. The default is 30 s.</summary>
        public TimeSpan JoinTimeout { get; set; }

        /// <summary>The longest silence of the match. The default is 15 minutes.</summary>
        public TimeSpan SilenceTimeout { get; set; }
    }

    /// <summary>A call to the C library has failed.</summary>
    public sealed class MatchException : Exception
    {
        internal MatchException(MatchResult result, string message) : base(message)
        {
            Result = result;
        }

        /// <summary>The class of the failure.</summary>
        public MatchResult Result { get; }
    }
}
