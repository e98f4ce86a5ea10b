// Calls the SDK server through grpc-go, net/http and a WebSocket, and watches it through all three.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"log"
	"net/http"
	"os"
	"strings"
	"time"

	"golang.org/x/net/websocket"
	"google.golang.org/grpc"
)

// rawCodec makes each gRPC message a string of its encoding.
type rawCodec struct{}

func (rawCodec) Name() string { return "proto" }

func (rawCodec) Marshal(message any) ([]byte, error) { return []byte(message.(string)), nil }

func (rawCodec) Unmarshal(data []byte, message any) error {
	*message.(*string) = string(data)
	return nil
}

var httpAddress = "localhost:" + os.Getenv("AGONES_SDK_HTTP_PORT")

func requireSuccess(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func sendRequest(method, path string, body io.Reader) *http.Response {
	request := requireValue(http.NewRequest(method, "http://"+httpAddress+path, body))
	return requireValue(http.DefaultClient.Do(request))
}

func expectResponse(method, path, body string, expectedStatus int, expectedText string) {
	response := sendRequest(method, path, strings.NewReader(body))
	defer response.Body.Close()
	text := requireValue(io.ReadAll(response.Body))
	hasText := json.Valid(text) && strings.Contains(string(text), expectedText)
	if response.StatusCode != expectedStatus || !hasText {
		log.Panicf("%s %s: %s: %s", method, path, response.Status, text)
	}
}

func main() {
	address := "localhost:" + os.Getenv("AGONES_SDK_GRPC_PORT")
	codec := grpc.WithDefaultCallOptions(grpc.ForceCodec(rawCodec{}))
	channel := requireValue(grpc.Dial(address, grpc.WithInsecure(), codec))
	openStream := func(name string, description grpc.StreamDesc) grpc.ClientStream {
		path := "/agones.dev.sdk.SDK/" + name
		return requireValue(channel.NewStream(context.Background(), &description, path))
	}
	grpcWatch := openStream("WatchGameServer", grpc.StreamDesc{ServerStreams: true})
	requireSuccess(grpcWatch.SendMsg(""))
	requireSuccess(grpcWatch.CloseSend())
	httpWatch := bufio.NewReader(sendRequest("GET", "/watch/gameserver", nil).Body)
	url := "ws://" + httpAddress + "/watch/gameserver"
	socket := requireValue(websocket.Dial(url, "", "http://localhost"))
	waitForText := func(text string) {
		for _, receiveMessage := range []func(*string) error{
			func(message *string) error { return grpcWatch.RecvMsg(message) },
			func(message *string) error { return websocket.Message.Receive(socket, message) },
			func(message *string) (err error) { *message, err = httpWatch.ReadString('\n'); return },
		} {
			for message := ""; !strings.Contains(message, text); {
				requireSuccess(receiveMessage(&message))
			}
		}
	}
	waitForText("Scheduled")
	expectResponse("POST", "/ready", "{}", 200, "{}")
	waitForText("Ready")

	// Each kind of ping alone keeps the match alive for longer than the health timeout.
	grpcHealth := openStream("Health", grpc.StreamDesc{ClientStreams: true})
	reader, writer := io.Pipe()
	streamStatus := make(chan int)
	go func() { streamStatus <- sendRequest("POST", "/health", reader).StatusCode }()
	for _, sendPing := range []func(){
		func() { requireSuccess(grpcHealth.SendMsg("")) },
		func() { expectResponse("POST", "/health", "{}", 200, "{}") },
		func() { requireValue(writer.Write([]byte("{}"))) },
	} {
		for index := 0; index < 5; index++ {
			sendPing()
			time.Sleep(5 * time.Second)
		}
	}
	requireSuccess(writer.Close())
	if status := <-streamStatus; status != 200 {
		log.Panicf("the stream of pings has ended with status %d", status)
	}

	for _, letter := range "abcdefghij" {
		value := strings.Repeat(string(letter), 60_000)
		expectResponse("PUT", "/metadata/annotation", `{"key":"long","value":"`+value+`"}`, 200, "{}")
		waitForText(value)
	}
	expectResponse("GET", "/gameserver", "", 200, `"agones.dev/sdk-long":"jjj`)
	expectResponse("PUT", "/metadata/label", `{"key":"a b"}`, 400, `"code":3`)
	var reply string
	requireSuccess(channel.Invoke(context.Background(), "/agones.dev.sdk.SDK/Shutdown", "", &reply))
	waitForText("Shutdown")
	requireSuccess(socket.Close())
}
