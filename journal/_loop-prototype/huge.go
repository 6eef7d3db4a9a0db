package main
import ("os";"fmt";"strings";"time";"unsafe";"golang.org/x/sys/unix")
func init(){
 const H=2<<20
 each:=func(f func(a,b uintptr,perm,line string)){ m,_:=os.ReadFile("/proc/self/maps"); for _,l:=range strings.Split(string(m),"\n"){var a,b uintptr;var p string; if n,_:=fmt.Sscanf(l,"%x-%x %s",&a,&b,&p);n==3{f(a,b,p,l)}}}
 if os.Getenv("TEXT")!=""{ each(func(a,b uintptr,p,l string){ if a<1<<32&&p[1]=='-'{ a,b=(a+H-1)&^(H-1),b&^(H-1); if b<=a{return}
   _,_,e:=unix.Syscall(unix.SYS_MADVISE,a,b-a,25); fmt.Fprintln(os.Stderr,"collapse",l,e)
   if e==0{return}
   m,_:=unix.Mmap(-1,0,int(b-a),3,unix.MAP_PRIVATE|unix.MAP_ANON); unix.Madvise(m,unix.MADV_HUGEPAGE); copy(m,unsafe.Slice((*byte)(unsafe.Pointer(a)),b-a)); unix.Mprotect(m,5)
   _,_,e=unix.Syscall6(unix.SYS_MREMAP,uintptr(unsafe.Pointer(&m[0])),b-a,b-a,3,a,0); fmt.Fprintln(os.Stderr,"remap",e)}})}
 if os.Getenv("HUGE")!=""{ go func(){ x:=uintptr(unsafe.Pointer(&make([]byte,1<<20)[0])); for { time.Sleep(4*time.Second)
   each(func(a,b uintptr,p,l string){ if a>>36==x>>36&&p[1]=='w'&&b-a>=H{ for q:=(a+H-1)&^(H-1);q+H<=b;q+=H{unix.Syscall(unix.SYS_MADVISE,q,H,25)}}})}}()}
}
