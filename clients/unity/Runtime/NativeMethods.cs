// The declarations of understudy.h. Every structure is blittable, so no call allocates.

using System;
using System.Runtime.InteropServices;

namespace Understudy
{
    [StructLayout(LayoutKind.Sequential)]
    internal struct NativeOptions
    {
        public ushort UdpPort;
        public ushort TcpPort;
        public uint JoinTimeoutMilliseconds;
        public uint SilenceTimeoutMilliseconds;
    }

    [StructLayout(LayoutKind.Sequential)]
    internal struct NativeEvent
    {
        public MatchEventType Type;
        public DisconnectReason Reason;
        public IntPtr Data;
        public UIntPtr Length;
    }

    [StructLayout(LayoutKind.Sequential)]
    internal struct NativeStatus
    {
        public ulong AcknowledgedInputCount;
        public ulong Epoch;
        public int SocketDescriptor;
        public int TimeoutMilliseconds;
    }

    internal sealed class ClientHandle : SafeHandle
    {
        public ClientHandle(IntPtr pointer) : base(IntPtr.Zero, true)
        {
            SetHandle(pointer);
        }

        public override bool IsInvalid => handle == IntPtr.Zero;

        protected override bool ReleaseHandle()
        {
            NativeMethods.understudy_destroy_client(handle);
            return true;
        }
    }

    internal static class NativeMethods
    {
#if UNITY_IOS && !UNITY_EDITOR
        private const string Library = "__Internal";
#else
        private const string Library = "understudy_capi";
#endif

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern IntPtr understudy_get_error_message();

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern MatchResult understudy_create_client(
            byte[] token, ref NativeOptions options, out IntPtr client);

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern void understudy_destroy_client(IntPtr client);

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern MatchResult understudy_poll_socket(ClientHandle client);

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern NativeEvent understudy_poll_event(ClientHandle client);

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern MatchResult understudy_send_input(
            ClientHandle client, ref byte data, UIntPtr length, out ulong inputCount);

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern MatchResult understudy_finish_input(ClientHandle client, out ulong inputCount);

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern MatchResult understudy_close_client(ClientHandle client);

        [DllImport(Library, CallingConvention = CallingConvention.Cdecl)]
        public static extern NativeStatus understudy_get_status(ClientHandle client);
    }
}
