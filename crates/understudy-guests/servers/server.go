// The tick server in Go. Its noise depends on map order, and each tick leaves garbage.
// An optional second argument is the number of entities on its heap.
package main

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"log"
	mathrand "math/rand"
	"net"
	"os"
	"strconv"
	"strings"
	"time"
)

const modulus = 1_000_000_007

type input struct {
	source string
	line   string
	send   func(update []byte) error
}

type player struct {
	send                    func(update []byte) error
	inputCount, inputDigest uint64
}

type entity struct {
	name      string
	position  [3]float64
	inventory []int
}

var garbage []byte

func createEntity(index int) *entity {
	return &entity{"entity " + strconv.Itoa(index), [3]float64{mathrand.Float64()}, mathrand.Perm(16)}
}

// In each tick, a tenth of the first twentieth of the entities is replaced.
func replaceEntities(entities []*entity) {
	for count := 0; count < len(entities)/200; count++ {
		index := mathrand.Intn(len(entities) / 20)
		entities[index] = createEntity(index)
	}
}

func receiveDatagrams(socket net.PacketConn, inputs chan<- input) {
	buffer := make([]byte, 64)
	for {
		length, address, err := socket.ReadFrom(buffer)
		if err != nil {
			log.Fatal(err)
		}
		inputs <- input{"udp " + address.String(), string(buffer[:length]), func(update []byte) error {
			_, err := socket.WriteTo(update, address)
			return err
		}}
	}
}

func receiveStream(connection net.Conn, inputs chan<- input) {
	defer connection.Close()
	send := func(update []byte) error {
		_, err := connection.Write(update)
		return err
	}
	for scanner := bufio.NewScanner(connection); scanner.Scan(); {
		inputs <- input{"tcp " + connection.RemoteAddr().String(), scanner.Text(), send}
	}
}

func acceptConnections(listener net.Listener, inputs chan<- input) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			log.Fatal(err)
		}
		go receiveStream(connection, inputs)
	}
}

func createNoise(players map[string]*player) uint64 {
	garbage = make([]byte, 256<<10)
	if _, err := rand.Read(garbage[:8]); err != nil {
		log.Fatal(err)
	}
	description := fmt.Sprintf("%x %p %v", garbage[:8], garbage, time.Now())
	for source := range players {
		description += source
	}
	return uint64(crc32.ChecksumIEEE([]byte(description))) % modulus
}

func main() {
	var entities []*entity
	if len(os.Args) > 2 {
		entityCount, err := strconv.Atoi(os.Args[2])
		if err != nil {
			log.Fatal(err)
		}
		for index := 0; index < entityCount; index++ {
			entities = append(entities, createEntity(index))
		}
	}
	address := "localhost:" + os.Args[1]
	socket, err := net.ListenPacket("udp", address)
	if err != nil {
		log.Fatal(err)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		log.Fatal(err)
	}
	inputs := make(chan input, 64)
	go receiveDatagrams(socket, inputs)
	go acceptConnections(listener, inputs)
	fmt.Println("ready")

	players := map[string]*player{}
	ticker := time.NewTicker(time.Second / 30)
	var tick, state uint64
	for {
		select {
		case input := <-inputs:
			value, err := strconv.ParseUint(strings.TrimSpace(input.line), 10, 64)
			if err != nil {
				continue
			}
			if players[input.source] == nil {
				players[input.source] = &player{send: input.send}
			}
			player := players[input.source]
			player.inputCount++
			player.inputDigest = (player.inputDigest*31 + value) % modulus
		case <-ticker.C:
			replaceEntities(entities)
			noise := createNoise(players)
			tick++
			state = (state*31 + noise) % modulus
			for source, player := range players {
				update := fmt.Sprintln(tick, noise, state, player.inputCount, player.inputDigest)
				if player.send([]byte(update)) != nil {
					delete(players, source)
				}
			}
		}
	}
}
