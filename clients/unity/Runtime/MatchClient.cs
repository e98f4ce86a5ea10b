using System;
using System.Collections.Generic;
using System.Runtime.InteropServices;
using System.Text;

namespace Understudy
{
    /// <summary>
    /// A session with a match, for a game loop. Updates arrive once and in order, and inputs are applied once and in
    /// order, across any number of failovers. No method blocks, and one thread at a time may use an instance.
    /// </summary>
    public sealed class MatchClient : IDisposable
    {
        /// <summary>The largest input or update.</summary>
        public const int MaxMessageBytes = 65507;

        private readonly ClientHandle handle;
        private readonly byte[] payloadBuffer = new byte[MaxMessageBytes];

        /// <summary>Starts to join the match of <paramref name="token"/>. An event reports the outcome.</summary>
        /// <exception cref="MatchException">The token or an option is invalid, or no socket can be created.</exception>
        public MatchClient(string token, MatchOptions options = default(MatchOptions))
        {
            if (token == null)
            {
                throw new ArgumentNullException(nameof(token));
            }
            var nativeOptions = new NativeOptions
            {
                UdpPort = options.UdpPort,
                TcpPort = options.TcpPort,
                JoinTimeoutMilliseconds = ConvertTimeout(options.JoinTimeout, nameof(options.JoinTimeout)),
                SilenceTimeoutMilliseconds = ConvertTimeout(options.SilenceTimeout, nameof(options.SilenceTimeout)),
            };
            byte[] tokenBytes = Encoding.UTF8.GetBytes(token + "\0");
            CheckResult(NativeMethods.understudy_create_client(tokenBytes, ref nativeOptions, out IntPtr pointer));
            handle = new ClientHandle(pointer);
        }

        /// <summary>The number of inputs that are queued so far, including the end of a TCP stream.</summary>
        public ulong InputCount { get; private set; }

        /// <summary>The number of those inputs that are applied, and that no failover can undo.</summary>
        public ulong AcknowledgedInputCount => NativeMethods.understudy_get_status(GetHandle()).AcknowledgedInputCount;

        /// <summary>The latest epoch from which a packet has arrived. It increases with each failover.</summary>
        public ulong Epoch => NativeMethods.understudy_get_status(GetHandle()).Epoch;

        /// <summary>
        /// Receives, runs the timers and sends. Call it on every frame, also while a level loads: the match
        /// disconnects a client after 30 s without a packet.
        /// </summary>
        /// <exception cref="MatchException">The socket has failed.</exception>
        public void PollSocket()
        {
            CheckResult(NativeMethods.understudy_poll_socket(GetHandle()));
        }

        /// <summary>Returns whether there is another event. Call it after <see cref="PollSocket"/> until there is none.</summary>
        public bool TryPollEvent(out MatchEvent matchEvent)
        {
            NativeEvent nativeEvent = NativeMethods.understudy_poll_event(GetHandle());
            int length = (int)nativeEvent.Length.ToUInt32();
            if (length > 0)
            {
                Marshal.Copy(nativeEvent.Data, payloadBuffer, 0, length);
            }
            // The finalizer of the handle frees the data.
            GC.KeepAlive(handle);
            bool isDisconnection = nativeEvent.Type == MatchEventType.Disconnected;
            matchEvent = new MatchEvent
            {
                Type = nativeEvent.Type,
                Payload = new ArraySegment<byte>(payloadBuffer, 0, isDisconnection ? 0 : length),
                Reason = nativeEvent.Reason,
                Message = isDisconnection ? Encoding.UTF8.GetString(payloadBuffer, 0, length) : null,
            };
            return nativeEvent.Type != MatchEventType.None;
        }

        /// <summary>Sends a datagram, or a segment of the TCP stream, also before the join is accepted.</summary>
        /// <returns>False if 256 KiB are unacknowledged. Send the same input on a later frame then.</returns>
        /// <exception cref="MatchException">The length is invalid, or the session accepts no more inputs.</exception>
        public bool TrySendInput(ArraySegment<byte> payload)
        {
            // An empty segment has no element to refer to.
            byte[] array = payload.Count > 0 ? payload.Array : payloadBuffer;
            int offset = payload.Count > 0 ? payload.Offset : 0;
            MatchResult result = NativeMethods.understudy_send_input(
                GetHandle(), ref array[offset], new UIntPtr((uint)payload.Count), out ulong inputCount);
            if (result == MatchResult.BufferFull)
            {
                return false;
            }
            CheckResult(result);
            InputCount = inputCount;
            return true;
        }

        /// <summary>Ends the inputs of a TCP stream. The end counts as an input.</summary>
        /// <exception cref="MatchException">The port is a UDP port, or the session accepts no more inputs.</exception>
        public void FinishInput()
        {
            CheckResult(NativeMethods.understudy_finish_input(GetHandle(), out ulong inputCount));
            InputCount = inputCount;
        }

        /// <summary>Leaves the match once all inputs are acknowledged, or after 5 s. Keep polling until the disconnection.</summary>
        public void Close()
        {
            CheckResult(NativeMethods.understudy_close_client(GetHandle()));
        }

        /// <summary>Frees the client. Unless it is disconnected, its session lasts for another 30 s.</summary>
        public void Dispose()
        {
            handle.Dispose();
        }

        private ClientHandle GetHandle()
        {
            return handle.IsClosed ? throw new ObjectDisposedException(nameof(MatchClient)) : handle;
        }

        private static uint ConvertTimeout(TimeSpan timeout, string name)
        {
            if (timeout < TimeSpan.Zero)
            {
                throw new ArgumentOutOfRangeException(name, timeout, "The timeout is negative.");
            }
            return (uint)Math.Min(Math.Ceiling(timeout.TotalMilliseconds), uint.MaxValue);
        }

        private static void CheckResult(MatchResult result)
        {
            if (result == MatchResult.Ok)
            {
                return;
            }
            IntPtr message = NativeMethods.understudy_get_error_message();
            var bytes = new List<byte>();
            for (byte value; (value = Marshal.ReadByte(message, bytes.Count)) != 0;)
            {
                bytes.Add(value);
            }
            throw new MatchException(result, Encoding.UTF8.GetString(bytes.ToArray()));
        }
    }
}
