// A table in the text section of a cgo object holds the bytes of rdtsc, and keeps them.
package main

/*
__asm__(".pushsection .text\n.weak table\ntable:\n.fill 128, 1, 0x90\n.byte 0x0f, 0x31\n.popsection");
extern const unsigned char table[];
static int read_table(int index) { return table[index]; }
*/
import "C"
import "fmt"

func main() {
	fmt.Printf("%x %x\n", C.read_table(128), C.read_table(129))
}
