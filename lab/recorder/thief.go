package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"path/filepath"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/wire/banklink"
	"github.com/tollgate/tollgate/internal/wire/link"
)

// steal uses the first gate's key. It sends made-up messages on a gate's lanes, tries the keepers' lanes, and takes a dead keeper's place.
func (p *player) steal(ctx context.Context) {
	var all sync.WaitGroup
	defer all.Wait()
	cfg, err := config.LoadGate(p.gates[0].Config)
	must(err)
	stolen, err := cfg.Credentials()
	must(err)
	for lane, kind := range map[link.Lane]proto.Message{link.Proof: new(nodev1.Ask), link.Feed: new(nodev1.Follow), link.Session: new(nodev1.SessionBatch),
		link.Bank: new(nodev1.BankCommand), link.Usage: new(nodev1.UsageReport)} {
		all.Go(func() {
			for sleep(ctx, 50*time.Millisecond) {
				k := pick([]node{p.keepers[0], pick(p.keepers)})
				conn, err := link.Dial(ctx, stolen, k.Name, k.Listen, lane)
				if err != nil {
					continue
				}
				var frame []byte
				if lane == link.Bank {
					banklink.Greet(conn, &nodev1.BankHello{Id: 1})
					frame = []byte{byte(banklink.Command)}
				}
				forge := func() error {
					b, _ := proto.MarshalOptions{}.MarshalAppend(frame, madeUp(kind.ProtoReflect().New(), 4).Interface())
					return conn.SendBytes(b)
				}
				go conn.Drain()
				e := &Event{Kind: "forged", Node: k.Name, ID: string(lane), Sent: now()}
				for ; e.Limit < 20 && forge() == nil; e.Limit++ {
					time.Sleep(10 * time.Millisecond)
				}
				e.Got = now()
				record(e)
				conn.Close()
			}
		})
	}
	all.Go(func() {
		every(ctx, 300*time.Millisecond, func() {
			k, lane := pick(p.keepers[:len(p.keepers)-1]), pick([]link.Lane{"control", "entries", "snapshot", "status", "relay", "archive", "drafts"})
			conn, err := link.Dial(ctx, stolen, k.Name, k.Listen, lane)
			if err == nil {
				defer conn.Close()
				go conn.Drain()
				select {
				case <-conn.Done():
					err = net.ErrClosed
				case <-time.After(3 * time.Second):
				}
			}
			expect("D67 a gate's key opens no lane of the keepers", err != nil, &Event{Node: k.Name, ID: string(lane)})
		})
	})
	for last := p.keepers[len(p.keepers)-1]; sleep(ctx, 20*time.Second); p.settle() {
		p.fault("kill", last.Name)
		p.impersonate(last)
		p.fault("start", last.Name)
	}
}

// impersonate listens for 5 s at a keeper's address, with a gate's certificate.
func (p *player) impersonate(k node) {
	dir := filepath.Dir(p.gates[0].Config)
	cert, err := tls.LoadX509KeyPair(filepath.Join(dir, "cert.pem"), filepath.Join(dir, "key.pem"))
	must(err)
	listener, err := tls.Listen("tcp", k.Listen, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return &tls.Config{Certificates: []tls.Certificate{cert}, NextProtos: hello.SupportedProtos, ClientAuth: tls.RequestClientCert}, nil
	}})
	must(err)
	time.AfterFunc(5*time.Second, func() { listener.Close() })
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		go func() {
			defer conn.Close()
			conn.SetDeadline(time.Now().Add(2 * time.Second))
			n, err := conn.Read(make([]byte, 1))
			expect("D67 no node takes a gate's key for a keeper's", n == 0, &Event{Node: k.Name, Text: fmt.Sprint(err)})
		}()
	}
}

// madeUp fills about half of a message's fields, with values that are small, or extreme, or near the time.
func madeUp(m protoreflect.Message, depth int) protoreflect.Message {
	value := func(f protoreflect.FieldDescriptor, empty func() protoreflect.Value) protoreflect.Value {
		n := pick([]int64{0, 1, 1, 2, 3, rand.Int64N(10), rand.Int64N(200), -1, math.MaxInt64, math.MinInt64, math.MaxInt32, time.Now().Unix(), time.Now().UnixNano(), time.Now().Unix()/3600*3600 + 3600})
		switch f.Kind() {
		case protoreflect.MessageKind:
			return protoreflect.ValueOf(madeUp(empty().Message(), depth-1))
		case protoreflect.StringKind:
			return protoreflect.ValueOf(pick([]string{"", "doors", "us-east", "us-east/gate-0", "us-east/gate-1", "eu-west/keeper-0", "../x"}))
		case protoreflect.BytesKind:
			data := make([]byte, pick([]int{1, 8, 16, 16, 32}))
			for i := range data {
				data[i] = byte(rand.IntN(256))
			}
			return protoreflect.ValueOf(data)
		case protoreflect.EnumKind:
			return protoreflect.ValueOf(protoreflect.EnumNumber(n))
		}
		switch f.Default().Interface().(type) {
		case nil: // a list has no default
			return convert(empty(), n)
		default:
			return convert(f.Default(), n)
		}
	}
	for i, fields := 0, m.Descriptor().Fields(); i < fields.Len() && depth > 0; i++ {
		switch f := fields.Get(i); {
		case f.IsMap() || rand.IntN(2) == 0:
		case f.IsList():
			list := m.Mutable(f).List()
			for range pick([]int{1, 1, 2, 3}) {
				list.Append(value(f, list.NewElement))
			}
		default:
			m.Set(f, value(f, func() protoreflect.Value { return m.NewField(f) }))
		}
	}
	return m
}

// convert gives a number the type of another value.
func convert(like protoreflect.Value, n int64) protoreflect.Value {
	return protoreflect.ValueOf(map[string]any{"bool": n%2 != 0, "int32": int32(n), "int64": n, "uint32": uint32(n), "uint64": uint64(n),
		"float32": float32(n), "float64": float64(n)}[fmt.Sprintf("%T", like.Interface())])
}
