// The outbound traffic of game.c. GAME_BACKEND_PORT names a TCP and UDP port on 127.0.0.1.
//
// Each channel numbers its requests and never repeats one. recording_backend.py decodes them.
#include <arpa/inet.h>

// One lasting TCP connection, one TCP connection for each request, and one UDP socket.
enum { CHANNEL_STREAM, CHANNEL_SHORT, CHANNEL_DATAGRAM, CHANNEL_COUNT };
enum { SHORT_CONNECTION_INTERVAL_TICKS = 5 };

struct request {
    uint64_t instance_id, channel, connection_index, sequence, tick, chain, received_byte_count,
        received_digest, last_error;
};

static struct channel {
    int is_open, socket;
    struct request request;
} channels[CHANNEL_COUNT];

static void close_channel(struct channel *channel, int error) {
    if (error != 0) channel->request.last_error = (uint64_t)error;
    close(channel->socket);
    channel->is_open = 0;
}

static void open_channel(struct channel *channel, int type, int port) {
    struct sockaddr_in address = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {0}};
    channel->socket = socket(AF_INET, type | SOCK_NONBLOCK, 0);
    require_success(channel->socket >= 0, "socket");
    channel->is_open = 1;
    channel->request.connection_index++;
    channel->request.received_byte_count = channel->request.received_digest = 0;
    if (connect(channel->socket, (struct sockaddr *)&address, sizeof address) != 0 &&
        errno != EINPROGRESS)
        close_channel(channel, errno);
}

// Mixes the bytes of the backend into the state of the game. An end of file counts as ESHUTDOWN.
static void receive_responses(struct channel *channel) {
    unsigned char bytes[1024];
    struct request *request = &channel->request;
    ssize_t length;
    while ((length = recv(channel->socket, bytes, sizeof bytes, 0)) > 0) {
        for (ssize_t index = 0; index < length; index++)
            request->received_digest = mix_hash(request->received_digest, bytes[index]);
        request->received_byte_count += (uint64_t)length;
        world_digest = mix_hash(world_digest, request->received_digest);
    }
    if (length == 0 || errno != EAGAIN) close_channel(channel, length == 0 ? ESHUTDOWN : errno);
}

static void send_request(struct channel *channel, uint64_t channel_index) {
    struct request request = channel->request;
    request.instance_id = state.instance_id;
    request.channel = channel_index;
    request.sequence++;
    request.tick = state.tick;
    request.chain = state.chain;
    ssize_t length = send(channel->socket, &request, sizeof request, MSG_NOSIGNAL);
    if (length < 0) {
        if (errno != EAGAIN) close_channel(channel, errno);
        return;
    }
    require_success(length == sizeof request, "send wrote a part of a request");
    channel->request = request;
    if (channel_index == CHANNEL_SHORT) close_channel(channel, 0);
}

static void exchange_backend_messages(void) {
    const char *port = getenv("GAME_BACKEND_PORT");
    for (uint64_t index = 0; port != NULL && index < CHANNEL_COUNT; index++) {
        struct channel *channel = &channels[index];
        int is_due = index != CHANNEL_SHORT || state.tick % SHORT_CONNECTION_INTERVAL_TICKS == 0;
        if (!channel->is_open && is_due)
            open_channel(channel, index == CHANNEL_DATAGRAM ? SOCK_DGRAM : SOCK_STREAM, atoi(port));
        if (channel->is_open && index == CHANNEL_STREAM) receive_responses(channel);
        if (channel->is_open) send_request(channel, index);
    }
}
