package nettest

import (
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"testing"

	"golang.org/x/net/dns/dnsmessage"
)

// ReplaceResolver answers every DNS query of the process in memory until the test, which must not be
// parallel, ends. lookUpAddresses returns IPv4 addresses, or none for a server failure.
func ReplaceResolver(t *testing.T, lookUpAddresses func() []string) {
	original := net.DefaultResolver
	t.Cleanup(func() { net.DefaultResolver = original })
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go answerQuery(server, lookUpAddresses)
		return client, nil
	}}
}

func answerQuery(connection net.Conn, lookUpAddresses func() []string) {
	defer connection.Close()
	var message dnsmessage.Message
	buffer := make([]byte, 1024)
	if count, err := connection.Read(buffer); err != nil || message.Unpack(buffer[2:count]) != nil {
		return
	}
	message.Response, message.RecursionAvailable, message.Additionals = true, true, nil
	if question := message.Questions[0]; question.Type == dnsmessage.TypeA {
		for _, address := range lookUpAddresses() {
			message.Answers = append(message.Answers, dnsmessage.Resource{
				Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class},
				Body:   &dnsmessage.AResource{A: netip.MustParseAddr(address).As4()}})
		}
		if len(message.Answers) == 0 {
			message.RCode = dnsmessage.RCodeServerFailure
		}
	}
	if packed, err := message.Pack(); err == nil {
		_, _ = connection.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(packed))), packed...))
	}
}
