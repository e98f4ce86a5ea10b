// Like busy_ticks.cpp, with goroutines. Usage: busy_ticks ROUNDS PORT
package main

import (
	"fmt"
	"net"
	"os"
	"sort"
	"strconv"
	"time"
)

func runRound(round int) int {
	cells := map[int][]int{}
	for index := 0; index < 1000; index++ {
		cell := (index*7919 + round) % 97
		cells[cell] = append(cells[cell], index*31%1009)
	}
	total := 0
	for cell, members := range cells {
		sort.Ints(members)
		total += cell*members[0] + len(strconv.Itoa(members[len(members)-1]))
	}
	return total
}

func main() {
	roundCount, _ := strconv.Atoi(os.Args[1])
	port, _ := strconv.Atoi(os.Args[2])
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
	if err != nil {
		panic(err)
	}
	buffer := make([]byte, 64)
	_, player, _ := socket.ReadFromUDP(buffer)
	go func() {
		for {
			socket.Read(buffer)
		}
	}()
	go func() {
		for range time.Tick(10 * time.Millisecond) {
		}
	}()
	ticks := time.Tick(time.Second / 30)
	for tick := 0; ; tick++ {
		<-ticks
		total := 0
		for round := 0; round < roundCount; round++ {
			total += runRound(round)
		}
		socket.WriteToUDP([]byte(fmt.Sprint(tick, total)), player)
	}
}
