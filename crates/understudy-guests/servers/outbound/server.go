// Calls backend.py and Redis with net/http, grpc-go and Redigo. Arguments: PORT CERTIFICATE.
package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"strings"

	"github.com/gomodule/redigo/redis"
	"google.golang.org/grpc"
)

// textCodec makes each gRPC message a plain string.
type textCodec struct{}

func (textCodec) Name() string { return "text" }

func (textCodec) Marshal(message any) ([]byte, error) { return []byte(message.(string)), nil }

func (textCodec) Unmarshal(data []byte, message any) error {
	*message.(*string) = string(data)
	return nil
}

type backends struct {
	httpClient *http.Client
	channel    *grpc.ClientConn
	stream     grpc.ClientStream
	database   *redis.Pool
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func (b *backends) callHTTPS(request string) (string, error) {
	body := strings.NewReader(request)
	response, err := b.httpClient.Post("https://backend.test:8443/", "text/plain", body)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return string(content), err
}

func (b *backends) callGRPC(request string) (response string, err error) {
	if b.stream == nil {
		description := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
		options := []grpc.CallOption{grpc.ForceCodec(textCodec{}), grpc.WaitForReady(true)}
		b.stream, err = b.channel.NewStream(context.Background(), description, "/Ledger/Record", options...)
	}
	if err == nil {
		err = b.stream.SendMsg(request)
	}
	if err == nil {
		err = b.stream.RecvMsg(&response)
	}
	if err != nil {
		b.stream = nil
	}
	return response, err
}

func (b *backends) callRedis(request string) (string, error) {
	connection := b.database.Get()
	defer connection.Close()
	_, err := connection.Do("RPUSH", "ledger", request)
	return request, err
}

func main() {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(requireValue(os.ReadFile(os.Args[2])))
	dialRedis := func() (redis.Conn, error) { return redis.Dial("tcp", "localhost:6379") }
	b := backends{
		httpClient: &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}},
		channel:    requireValue(grpc.Dial("backend.test:50051", grpc.WithInsecure())),
		database:   &redis.Pool{MaxIdle: 1, Dial: dialRedis},
	}
	requireValue(b.callHTTPS("go-start"))
	player := requireValue(requireValue(net.Listen("tcp", ":"+os.Args[1])).Accept())
	for lines := bufio.NewScanner(player); lines.Scan(); {
		var protocols []string
		for index, call := range []func(string) (string, error){b.callHTTPS, b.callGRPC, b.callRedis} {
			if response, err := call(lines.Text()); err == nil && response == lines.Text() {
				protocols = append(protocols, []string{"https", "grpc", "redis"}[index])
			} else {
				fmt.Println(lines.Text(), err)
			}
		}
		fmt.Fprintln(player, strings.Join(protocols, " "))
	}
	requireValue(b.callHTTPS("go-result"))
}
